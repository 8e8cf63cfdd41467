package io.cedarline.search.aggregation;

import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.search.batch.BatchSearcher;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the documents of any number of segments, one segment after another, within a memory
 * limit. One thread owns an instance.
 */
public final class AggregationCollector extends RootCollector {
  private final CollectionContext context;
  private final AggregatorGroup aggregators;

  AggregationCollector(AggregationGroup group, CollectionContext context) {
    this(group.createAggregators(context), context);
  }

  private AggregationCollector(AggregatorGroup aggregators, CollectionContext context) {
    super(context, aggregators::openLeaf);
    this.context = context;
    this.aggregators = aggregators;
  }

  /** After this call, documents must come from {@code searcher}. */
  @Nullable Summarizer findSummarizer(BatchSearcher searcher) throws IOException {
    setBatchSearcher(searcher, null);
    return aggregators.findSummarizer();
  }

  /** Releases the memory of a collector that will not finish. */
  void discard() {
    context.releaseBytes();
  }

  /** As {@link #discard}, and releases later collectors and any partly built result too. */
  void discardWithLaterState() {
    context.releaseBytesSinceCreation();
  }

  /** Returns the partial result, for {@link Aggregations#render}. */
  public byte[] finish() {
    NodeResult result = new NodeResult(context.getFields(), aggregators.buildPartials(0));
    BinaryWriter output = new BinaryWriter(256, context.getMemory()::reserve);
    result.write(output);
    context.getMemory().reserve(output.size());
    return output.toByteArray();
  }
}
