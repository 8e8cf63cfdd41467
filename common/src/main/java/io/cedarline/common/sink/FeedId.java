package io.cedarline.common.sink;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.UUID;

/** Names one consumer's feed. An index or consumer that is created again has a new UUID. */
public record FeedId(UUID indexUuid, UUID consumerUuid) {
  public static FeedId read(BinaryReader input) {
    return new FeedId(input.readUuid(), input.readUuid());
  }

  public void write(BinaryWriter output) {
    output.writeUuid(indexUuid).writeUuid(consumerUuid);
  }
}
