package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.runtime.MemoryReservation;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The state of rendering one response. One thread owns an instance. */
final class RenderContext {
  private static final int BYTES_PER_CONTAINER = 224;
  private static final int BYTES_PER_VALUE = 72;

  private final Map<String, FieldSummary> fields;
  private final long nowMillis;
  private final ResponseStyle style;
  private final MemoryReservation memory;
  private final Consumer<BucketKey> incompleteKeyListener;
  private final IdentityHashMap<ValueOptions, ValueFormat> formats = new IdentityHashMap<>();
  private int bucketCount;
  private int objectCount;

  RenderContext(
      Map<String, FieldSummary> fields,
      long nowMillis,
      ResponseStyle style,
      MemoryReservation memory,
      Consumer<BucketKey> incompleteKeyListener) {
    this.incompleteKeyListener = incompleteKeyListener;
    this.fields = fields;
    this.nowMillis = nowMillis;
    this.style = style;
    this.memory = memory;
  }

  ResponseStyle getStyle() {
    return style;
  }

  ValueFormat getFormat(ValueOptions options) {
    return formats.computeIfAbsent(
        options, _ -> new ValueFormat(options, fields.get(options.field()), nowMillis));
  }

  void reportIncompleteKey(BucketKey key) {
    incompleteKeyListener.accept(key);
  }

  void countBucket() {
    if (++bucketCount > AggregationLimits.MAX_BUCKETS) {
      throw AggregationLimits.createError(AggregationLimits.MAX_BUCKETS, "buckets");
    }
    countObject();
  }

  void countObject() {
    if (++objectCount > AggregationLimits.MAX_RESPONSE_OBJECTS) {
      throw AggregationLimits.createError(
          AggregationLimits.MAX_RESPONSE_OBJECTS, "buckets and results in the response");
    }
  }

  void reserveBytes(long byteCount) {
    memory.reserve(byteCount);
  }

  /** Accounts for one metric, or one object without its buckets, before the next is rendered. */
  void reserveOutput(JsonNode output) {
    memory.reserve(estimateHeapBytes(output));
  }

  private static long estimateHeapBytes(JsonNode node) {
    if (node.isTextual()) {
      // The name of a formatted value is a new string too.
      return 3L * BYTES_PER_VALUE + 2L * node.textValue().length();
    }
    long byteCount = node.isContainerNode() ? BYTES_PER_CONTAINER : BYTES_PER_VALUE;
    for (JsonNode child : node) {
      byteCount += estimateHeapBytes(child);
    }
    return byteCount;
  }
}
