package io.cedarline.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.json.Json;
import io.cedarline.search.matching.SavedQuery;
import io.cedarline.search.parse.JsonOptions;
import io.cedarline.search.query.QueryLimits;
import java.util.List;

/** A saved query, which the {@code percolate} query matches against documents. */
public final class PercolatorFieldType extends OpaqueFieldType {
  private static final int MAX_QUERY_BYTES = 64 << 10;
  private static final int MAX_CHEAP_QUERY_BYTES = 2 << 10;
  private static final int COMPILATION_COST = 256;

  /** Queries that can take long to compile although they are short. */
  private static final List<String> EXPENSIVE_QUERY_TYPES =
      List.of("regexp", "wildcard", "wrapper");

  PercolatorFieldType(String name, JsonOptions parameters) {
    super(name, parameters);
    requireIndexed();
  }

  @Override
  CedarlineException createUnsupportedUseError() {
    return createError(
        "percolator field [" + getName() + "] supports only the percolate and exists queries");
  }

  @Override
  boolean isSingleValue(JsonNode array) {
    return true;
  }

  @Override
  int estimateCost(JsonNode value) {
    return COMPILATION_COST;
  }

  /** {@link SavedQuery#validateQuery} checks the rest, which takes the whole schema. */
  @Override
  void validateValue(JsonNode value) {
    QueryLimits.checkLimit(
        "the size of the saved query in bytes", Json.toBytes(value).length, MAX_QUERY_BYTES);
  }

  /** Returns whether an event loop may compile {@code query}. */
  static boolean isCheapToCompile(JsonNode query) {
    return Json.toBytes(query).length <= MAX_CHEAP_QUERY_BYTES
        && EXPENSIVE_QUERY_TYPES.stream().allMatch(type -> query.findValue(type) == null);
  }

  @Override
  void indexValue(JsonNode value, DocumentFields fields) {
    validateValue(value);
    SavedQuery query = SavedQuery.compileQuery(fields.getSchema(), value);
    if (fields.markFirstValue(this)) {
      fields.getFields().addAll(query.createFields(getName()));
      fields.addFieldName(this);
    }
  }
}
