package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;

/**
 * The logged progress of one consumer's snapshot in one shard.
 *
 * @param nextHash the copies of all documents below this hash are logged; {@code HASH_COUNT} once
 *     the shard has none left
 * @param endSequence all of those copies have a lower sequence number
 */
public record SnapshotScan(long nextHash, long endSequence) {
  static final SnapshotScan INITIAL = new SnapshotScan(0, 0);

  /** The scan of a consumer that gets no snapshot. */
  static final SnapshotScan NONE = new SnapshotScan(HashRange.HASH_COUNT, 0);

  static SnapshotScan read(BinaryReader input) {
    return new SnapshotScan(input.readVarLong(), input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeVarLong(nextHash).writeVarLong(endSequence);
  }

  public boolean isRunning() {
    return nextHash < HashRange.HASH_COUNT;
  }

  /** Ends the scan if it has passed {@code range}. */
  public SnapshotScan restrictTo(HashRange range) {
    return nextHash < range.end() ? this : new SnapshotScan(HashRange.HASH_COUNT, endSequence);
  }
}
