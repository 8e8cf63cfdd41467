package io.cedarline.search.aggregation;

import java.util.IdentityHashMap;
import java.util.Map;

/** The state of rendering one response. One thread owns an instance. */
final class RenderContext {
  private final Map<String, FieldSummary> fields;
  private final long nowMillis;
  private final ResponseStyle style;
  private final IdentityHashMap<ValueOptions, ValueFormat> formats = new IdentityHashMap<>();
  private int bucketCount;
  private int objectCount;

  RenderContext(Map<String, FieldSummary> fields, long nowMillis, ResponseStyle style) {
    this.fields = fields;
    this.nowMillis = nowMillis;
    this.style = style;
  }

  ResponseStyle getStyle() {
    return style;
  }

  ValueFormat getFormat(ValueOptions options) {
    return formats.computeIfAbsent(
        options, _ -> new ValueFormat(options, fields.get(options.field()), nowMillis));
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
}
