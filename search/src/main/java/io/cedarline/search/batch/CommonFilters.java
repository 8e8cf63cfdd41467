package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentSet;
import io.cedarline.search.resident.IntersectionKey;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.SetKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Combines filters that most documents match, such as "active" and "in stock". Each costs a cache
 * miss for nearly every candidate, and an index has few of them, so their intersection is cached.
 */
final class CommonFilters {
  private CommonFilters() {}

  /** Returns filters whose conjunction equals that of {@code filters}. */
  static List<Filter> combineFilters(List<Filter> filters, ResidentView view) throws IOException {
    if (filters.size() < 2) {
      return filters;
    }
    Set<SetKey<?>> operands = new HashSet<>();
    List<Filter> combined = new ArrayList<>();
    for (Filter filter : filters) {
      if (filter instanceof SetFilter set && 2 * set.estimateCount() > view.getMaxDoc()) {
        operands.add(set.getKey());
      } else {
        combined.add(filter);
      }
    }
    IntersectionKey key = new IntersectionKey(operands);
    PerSegment<DocumentSet> sets = operands.size() < 2 ? null : key.findSets(view);
    if (sets == null) {
      return filters;
    }
    combined.add(new SetFilter(key, sets, view.getSegments()));
    return combined;
  }
}
