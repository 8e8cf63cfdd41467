package io.cedarline.feed.pull;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig;
import java.time.Duration;

/**
 * Asks a shard for the events in its part of {@code range}.
 *
 * @param positions a gap stands for the committed position
 * @param admitsLargeEvent whether the first event may exceed {@code maxByteCount}
 * @param longPoll whether the shard only reports if it has new records, after waiting up to {@link
 *     #POLL_DURATION} for one
 */
public record RangeRead(
    ConsumerConfig consumer,
    HashRange range,
    RangePositions positions,
    int maxEventCount,
    int maxByteCount,
    boolean admitsLargeEvent,
    boolean longPoll) {

  /** Short, so that a poll whose read has already returned does not stay on an idle shard. */
  public static final Duration POLL_DURATION = Duration.ofSeconds(1);

  public static final Codec<RangeRead> CODEC =
      new Codec<>(
          (read, output) -> {
            read.consumer.write(output);
            read.range.write(output);
            read.positions.write(output);
            output.writeVarLong(read.maxEventCount).writeVarLong(read.maxByteCount);
            output.writeBoolean(read.admitsLargeEvent).writeBoolean(read.longPoll);
          },
          input ->
              new RangeRead(
                  ConsumerConfig.read(input),
                  HashRange.read(input),
                  RangePositions.read(input),
                  input.readVarInt(),
                  input.readVarInt(),
                  input.readBoolean(),
                  input.readBoolean()));
}
