package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;

/**
 * A consumer's logged position in one shard. The children of a split inherit it.
 *
 * @param startSequence where the consumer started, which is where an empty sink stands
 * @param acknowledged covers exactly the shard's range, and never moves backwards
 */
public record ConsumerPosition(
    ConsumerRegistration registration, long startSequence, RangePositions acknowledged) {

  public static ConsumerPosition read(BinaryReader input) {
    return new ConsumerPosition(
        ConsumerRegistration.read(input), input.readVarLong(), RangePositions.read(input));
  }

  public void write(BinaryWriter output) {
    registration.write(output);
    acknowledged.write(output.writeVarLong(startSequence));
  }

  public ConsumerPosition withAcknowledged(RangePositions positions) {
    return new ConsumerPosition(registration, startSequence, positions);
  }

  /** Returns whether acknowledging {@code positions} would change nothing. */
  public boolean hasAcknowledged(RangePositions positions) {
    return acknowledged.mergeByMaximum(positions).equals(acknowledged);
  }

  /** Returns the lowest sequence number that this consumer still needs. */
  public long getLowestAcknowledged() {
    return acknowledged.findMinimum().orElseThrow();
  }
}
