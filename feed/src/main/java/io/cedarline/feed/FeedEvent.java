package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/** An event as one consumer receives it. {@code json} is a UTF-8 JSON object. */
public record FeedEvent(long sequence, long timestampMillis, byte[] json) {
  public static FeedEvent read(BinaryReader input) {
    return new FeedEvent(input.readVarLong(), input.readLong(), input.readBytes());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(sequence).writeLong(timestampMillis).writeBytes(json);
  }
}
