package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.search.parse.JsonOptions;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** {@code filter} or {@code missing}: one bucket, of the documents that match a query. */
record FilterAggregation(String type, JsonNode query, AggregationGroup children)
    implements Aggregation {

  static FilterAggregation parseMissing(JsonOptions options, AggregationGroup children) {
    ObjectNode query = Json.MAPPER.createObjectNode();
    query
        .putObject("bool")
        .putObject("must_not")
        .putObject("exists")
        .put("field", options.requireString("field"));
    return new FilterAggregation("missing", query, children);
  }

  @Override
  public Aggregator createAggregator(CollectionContext context) {
    return new FiltersAggregator(List.of(query), false, children, context);
  }

  @Override
  public String getTypeName(RenderContext context) {
    return type;
  }

  @Override
  public void render(List<Partial> partials, RenderContext context, ObjectNode output) {
    merge(partials).render(children, context, output);
  }

  private static MergedBucket merge(List<Partial> partials) {
    return MergedBucket.mergeByIndex(partials, 1).getFirst();
  }

  @Override
  public @Nullable ToDoubleFunction<List<Partial>> findOrderValue(String path) {
    if (path.matches("(\\.doc_count|>_count)?")) {
      return partials -> (double) merge(partials).getDocumentCount();
    }
    ToDoubleFunction<IntFunction<List<Partial>>> childValue =
        path.startsWith(">") ? children.findOrderValue(path.substring(1)) : null;
    return childValue == null
        ? null
        : partials -> childValue.applyAsDouble(merge(partials)::getChildPartials);
  }
}
