package io.cedarline.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.sink.FeedId;
import io.cedarline.shard.consumer.ConsumerRegistration;
import io.cedarline.shard.consumer.ConsumerStart;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A consumer, as the metadata group stores it. Only {@code sink}, {@code paused}, {@code
 * requestedName} and {@code missedAlias} change once its index is open. It maps to JSON.
 *
 * @param registration the part that every shard of the index logs
 * @param sink null for a pull consumer
 * @param cursorKey the secret that signs pull cursors; no API response contains it
 * @param requestedName the index or alias that the creating request named; null if the consumer was
 *     stored in format version 1 of the metadata, which does not record it
 * @param missedAlias an alias of the consumer that has had another write index; null below feature
 *     level 2. Shards do not need it, so the binary form omits it.
 */
public record ConsumerConfig(
    ConsumerRegistration registration,
    UUID indexUuid,
    String indexName,
    boolean includeBefore,
    @Nullable SinkConfig sink,
    boolean paused,
    UUID cursorKey,
    @Nullable String requestedName,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String missedAlias) {

  public static ConsumerConfig read(BinaryReader input) {
    return new ConsumerConfig(
        ConsumerRegistration.read(input),
        input.readUuid(),
        input.readString(),
        input.readBoolean(),
        input.readNullable(SinkConfig::read),
        input.readBoolean(),
        input.readUuid(),
        input.readNullableString(),
        null);
  }

  public void write(BinaryWriter output) {
    registration.write(output);
    output.writeUuid(indexUuid).writeString(indexName).writeBoolean(includeBefore);
    output.writeNullable(sink, SinkConfig::write).writeBoolean(paused).writeUuid(cursorKey);
    output.writeNullableString(requestedName);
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
        registration,
        indexUuid,
        indexName,
        includeBefore,
        sink,
        newPaused,
        cursorKey,
        requestedName,
        missedAlias);
  }

  public ConsumerConfig withSink(SinkConfig newSink) {
    return new ConsumerConfig(
        registration,
        indexUuid,
        indexName,
        includeBefore,
        newSink,
        paused,
        cursorKey,
        requestedName,
        missedAlias);
  }

  public ConsumerConfig withStart(ConsumerStart start) {
    return new ConsumerConfig(
        new ConsumerRegistration(uuid(), name(), registration.origins(), start),
        indexUuid,
        indexName,
        includeBefore,
        sink,
        paused,
        cursorKey,
        requestedName,
        missedAlias);
  }

  public ConsumerConfig withRequestedName(String newName) {
    return withNames(newName, missedAlias);
  }

  public ConsumerConfig withMissedAlias(@Nullable String alias) {
    return withNames(requestedName, alias);
  }

  private ConsumerConfig withNames(@Nullable String name, @Nullable String alias) {
    return new ConsumerConfig(
        registration, indexUuid, indexName, includeBefore, sink, paused, cursorKey, name, alias);
  }

  /** Returns the alias through which the consumer was created. */
  public Optional<String> findAlias() {
    return Optional.ofNullable(requestedName).filter(name -> !name.equals(indexName));
  }
}
