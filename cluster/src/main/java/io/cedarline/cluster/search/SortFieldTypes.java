package io.cedarline.cluster.search;

import io.cedarline.common.index.IndexDefinition;
import io.cedarline.search.mapping.FieldType;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.mapping.NumericFieldType;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.search.sort.SortClause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the types that the fields of a sort have in several indices. */
final class SortFieldTypes {
  private SortFieldTypes() {}

  /**
   * Returns whether two of {@code indices} may round a value of {@code search_after} differently.
   */
  static boolean haveDifferentRounding(SearchRequest search, List<IndexDefinition> indices) {
    if (search.searchAfter().isEmpty() || indices.size() < 2) {
      return false;
    }
    List<IndexSchema> schemas = indices.stream().map(IndexSchema::of).toList();
    return search.sort().stream()
        .anyMatch(
            clause ->
                clause instanceof SortClause.Field field
                    && schemas.stream()
                            .map(schema -> describeType(schema.findField(field.name())))
                            .distinct()
                            .count()
                        > 1);
  }

  /** The value of one stored unit tells scaling factors apart. */
  private static String describeType(@Nullable FieldType type) {
    return type instanceof NumericFieldType numeric
        ? numeric.getTypeName() + "/" + numeric.decode(1)
        : "";
  }
}
