package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ContainerNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.search.aggregation.BucketKey.LongKey;
import io.cedarline.search.aggregation.Partial.Bucket;
import io.cedarline.search.aggregation.Partial.Buckets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The reports of all nodes for one bucket. The rendering thread owns an instance. */
final class MergedBucket implements BucketOrder.Candidate {
  private final BucketKey key;
  private final List<List<Partial>> childResults = new ArrayList<>();
  private final List<BucketKey> incompleteKeys = new ArrayList<>();
  private long documentCount;
  private long excludedError;

  MergedBucket(BucketKey key) {
    this.key = key;
  }

  static NavigableMap<BucketKey, MergedBucket> mergeAll(
      List<Partial> partials, UnaryOperator<BucketKey> keyConverter) {
    return mergeAll(partials, keyConverter, 0);
  }

  /** A report with fewer than {@code childCount} sub-aggregations makes its bucket incomplete. */
  static NavigableMap<BucketKey, MergedBucket> mergeAll(
      List<Partial> partials, UnaryOperator<BucketKey> keyConverter, int childCount) {
    NavigableMap<BucketKey, MergedBucket> merged = new TreeMap<>();
    for (Buckets report : Partial.castAll(partials, Buckets.class)) {
      for (Bucket bucket : report.buckets()) {
        MergedBucket target =
            merged.computeIfAbsent(keyConverter.apply(bucket.key()), MergedBucket::new);
        target.documentCount += bucket.documentCount();
        target.excludedError += report.maxOmittedCount();
        target.childResults.add(bucket.children());
        if (bucket.children().size() < childCount) {
          target.incompleteKeys.add(bucket.key());
        }
      }
    }
    return merged;
  }

  /** Merges buckets whose keys are the indices below {@code count}, including the empty ones. */
  static List<MergedBucket> mergeByIndex(List<Partial> partials, int count) {
    Map<BucketKey, MergedBucket> merged = mergeAll(partials, UnaryOperator.identity());
    List<MergedBucket> buckets = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      buckets.add(merged.computeIfAbsent(new LongKey(i), MergedBucket::new));
    }
    return buckets;
  }

  @Override
  public BucketKey getKey() {
    return key;
  }

  @Override
  public long getDocumentCount() {
    return documentCount;
  }

  @Override
  public List<Partial> getChildPartials(int memberIndex) {
    return AggregationGroup.selectMember(childResults, memberIndex);
  }

  /** Returns the part of the aggregation's count error due to nodes that did report this bucket. */
  long getExcludedError() {
    return excludedError;
  }

  /** Adds {@code doc_count} and the sub-aggregations to {@code output}. */
  void render(AggregationGroup children, RenderContext context, ObjectNode output) {
    context.countBucket();
    output.put("doc_count", documentCount);
    context.reserveOutput(output);
    if (incompleteKeys.isEmpty()) {
      children.render(childResults, context, output);
    } else {
      incompleteKeys.forEach(context::reportIncompleteKey);
    }
  }

  /** Returns the object for the next bucket of {@code output}, an array or an object. */
  static ObjectNode addOutput(ContainerNode<?> buckets, String label) {
    return buckets instanceof ArrayNode array
        ? array.addObject()
        : ((ObjectNode) buckets).putObject(label);
  }

  static ContainerNode<?> putBuckets(ObjectNode output, boolean keyed) {
    return keyed ? output.putObject("buckets") : output.putArray("buckets");
  }
}
