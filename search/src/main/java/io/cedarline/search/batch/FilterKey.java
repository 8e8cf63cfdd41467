package io.cedarline.search.batch;

import io.cedarline.search.resident.SetKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Equal for filters with the same matches in every segment. It holds no resident data. */
public record FilterKey(Object description, long sizeBytes) {
  private static final int BYTES_PER_CLAUSE = 96;

  /** Returns null if {@code filter} may depend on more than the segment, as scores do. */
  static @Nullable FilterKey describeFilter(Filter filter) {
    return switch (filter) {
      case SetFilter set -> describeSet(set.getKey());
      case ColumnFilter column -> describeSet(new SetKey.QueryMatches(column.getQuery()));
      case LazyTermsFilter lazy -> describeSet(new SetKey.QueryMatches(lazy.query));
      case OrFilter or -> combineKeys(List.of("or", or.minimumCount()), or.filters());
      case AndFilter and ->
          combineKeys(
              List.of("and", and.getRequired().size()),
              Stream.concat(and.getRequired().stream(), and.getExcluded().stream()).toList());
      default -> null;
    };
  }

  private static FilterKey describeSet(SetKey<?> set) {
    return new FilterKey(set, BYTES_PER_CLAUSE + set.estimateBytes());
  }

  private static @Nullable FilterKey combineKeys(Object operator, List<Filter> operands) {
    List<Object> parts = new ArrayList<>(List.of(operator));
    long sizeBytes = BYTES_PER_CLAUSE;
    for (Filter operand : operands) {
      FilterKey key = describeFilter(operand);
      if (key == null) {
        return null;
      }
      parts.add(key.description);
      sizeBytes += key.sizeBytes;
    }
    return new FilterKey(parts, sizeBytes);
  }
}
