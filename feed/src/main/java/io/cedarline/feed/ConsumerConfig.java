package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.sink.FeedId;
import io.cedarline.shard.consumer.ConsumerRegistration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A consumer, as the metadata group stores it. Only {@code sink} and {@code paused} ever change. It
 * maps to JSON.
 *
 * @param registration the part that every shard of the index logs
 * @param sink null for a pull consumer
 * @param cursorKey the secret that signs pull cursors; no API response contains it
 */
public record ConsumerConfig(
    ConsumerRegistration registration,
    UUID indexUuid,
    String indexName,
    boolean includeBefore,
    @Nullable SinkConfig sink,
    boolean paused,
    UUID cursorKey) {

  public static ConsumerConfig read(BinaryReader input) {
    return new ConsumerConfig(
        ConsumerRegistration.read(input),
        input.readUuid(),
        input.readString(),
        input.readBoolean(),
        input.readNullable(SinkConfig::read),
        input.readBoolean(),
        input.readUuid());
  }

  public void write(BinaryWriter output) {
    registration.write(output);
    output.writeUuid(indexUuid).writeString(indexName).writeBoolean(includeBefore);
    output.writeNullable(sink, SinkConfig::write).writeBoolean(paused).writeUuid(cursorKey);
  }

  public UUID uuid() {
    return registration.uuid();
  }

  public String name() {
    return registration.name();
  }

  public FeedId toFeedId() {
    return new FeedId(indexUuid, uuid());
  }

  public ConsumerConfig withPaused(boolean newPaused) {
    return new ConsumerConfig(
        registration, indexUuid, indexName, includeBefore, sink, newPaused, cursorKey);
  }

  public ConsumerConfig withSink(SinkConfig newSink) {
    return new ConsumerConfig(
        registration, indexUuid, indexName, includeBefore, newSink, paused, cursorKey);
  }
}
