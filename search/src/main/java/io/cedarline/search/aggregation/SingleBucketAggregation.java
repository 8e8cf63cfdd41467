package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** An aggregation whose result is one bucket. */
sealed interface SingleBucketAggregation extends Aggregation
    permits FilterAggregation, GlobalAggregation, NestedAggregation {
  AggregationGroup children();

  @Override
  default void render(List<Partial> partials, RenderContext context, ObjectNode output) {
    merge(partials).render(children(), context, output);
  }

  private static MergedBucket merge(List<Partial> partials) {
    return MergedBucket.mergeByIndex(partials, 1).getFirst();
  }

  @Override
  default @Nullable ToDoubleFunction<List<Partial>> findOrderValue(String path) {
    if (path.matches("(\\.doc_count|>_count)?")) {
      return partials -> (double) merge(partials).getDocumentCount();
    }
    ToDoubleFunction<IntFunction<List<Partial>>> childValue =
        path.startsWith(">") ? children().findOrderValue(path.substring(1)) : null;
    return childValue == null
        ? null
        : partials -> childValue.applyAsDouble(merge(partials)::getChildPartials);
  }
}
