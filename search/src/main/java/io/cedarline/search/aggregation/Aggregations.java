package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.search.mapping.IndexSchema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.lucene.search.Query;

/**
 * The parsed {@code aggs} of a search request. Immutable. It needs no schema, so that nodes whose
 * mappings differ in version, or belong to different indices, produce results that merge.
 */
public final class Aggregations {
  private final AggregationGroup group;
  private final long nowMillis;

  private Aggregations(AggregationGroup group, long nowMillis) {
    this.group = group;
    this.nowMillis = nowMillis;
  }

  /** {@code nowMillis} is the value of {@code now} in date math, the same on every node. */
  public static Aggregations parse(JsonNode aggregations, long nowMillis) {
    return new Aggregations(new AggregationParser().parseGroup(aggregations), nowMillis);
  }

  /**
   * Returns a collector for documents of {@code schema}; filters go to {@code queryParser}, with
   * their nesting level.
   */
  public AggregationCollector createCollector(
      IndexSchema schema, BiFunction<JsonNode, String, Query> queryParser) {
    return new AggregationCollector(group, new CollectionContext(schema, nowMillis, queryParser));
  }

  /** Merges results of {@link AggregationCollector#finish} into the response's object. */
  public ObjectNode render(List<byte[]> encodedResults, boolean typedKeys) {
    List<NodeResult> results = encodedResults.stream().map(NodeResult.CODEC::decode).toList();
    Map<String, FieldSummary> fields = new TreeMap<>();
    for (NodeResult result : results) {
      result.fields().forEach(field -> fields.merge(field.name(), field, FieldSummary::merge));
    }
    ObjectNode output = Json.MAPPER.createObjectNode();
    group.render(
        results.stream().map(NodeResult::partials).toList(),
        new RenderContext(fields, nowMillis, typedKeys),
        output);
    return output;
  }
}
