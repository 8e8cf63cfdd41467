package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.json.RawJsonWriter;
import io.cedarline.shard.event.Event;

/** An event as one consumer receives it. {@code json} is a UTF-8 JSON object. */
public record FeedEvent(long sequence, long timestampMillis, byte[] json) {
  private static final int TYPICAL_ENVELOPE_BYTES = 384;

  /** Renders {@code event}. Its images are copied without being parsed. */
  public static FeedEvent render(Event event, ConsumerConfig consumer) {
    byte[] after = event.after();
    byte[] before = consumer.includeBefore() ? event.before() : null;
    int imageBytes = (after == null ? 0 : after.length) + (before == null ? 0 : before.length);
    RawJsonWriter output = new RawJsonWriter(TYPICAL_ENVELOPE_BYTES + imageBytes);
    output.writeSyntax("{\"event_id\":").writeString(event.id().toString());
    output.writeSyntax(",\"index\":").writeString(consumer.indexName());
    output.writeSyntax(",\"id\":").writeString(event.documentId());
    output.writeSyntax(",\"op\":").writeString(event.type().getApiName());
    output.writeSyntax(",\"origin\":").writeString(event.origin().getApiName());
    output.writeSyntax(",\"seq_no\":").writeNumber(event.id().sequence());
    output.writeSyntax(",\"version\":").writeNumber(event.version());
    output.writeSyntax(",\"timestamp\":").writeNumber(event.timestampMillis());
    output.writeSyntax(",\"idempotency_key\":").writeString(event.idempotencyKey());
    output.writeSyntax(",\"after\":").writeValue(after);
    if (consumer.includeBefore()) {
      output.writeSyntax(",\"before\":").writeValue(before);
    }
    output.writeSyntax("}");
    return new FeedEvent(event.id().sequence(), event.timestampMillis(), output.toByteArray());
  }

  public static FeedEvent read(BinaryReader input) {
    return new FeedEvent(input.readVarLong(), input.readLong(), input.readBytes());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(sequence).writeLong(timestampMillis).writeBytes(json);
  }
}
