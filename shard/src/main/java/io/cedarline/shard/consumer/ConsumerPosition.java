package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.Document;
import java.util.List;

/**
 * A consumer's logged position in one shard. The children of a split inherit it.
 *
 * @param startSequence where the consumer started, which is where an empty sink stands
 * @param acknowledged covers exactly the shard's range, and moves backwards only for a sink that is
 *     refilled
 */
public record ConsumerPosition(
    ConsumerRegistration registration,
    long startSequence,
    RangePositions acknowledged,
    CursorLimit cursorLimit,
    SnapshotScan snapshot,
    ReadStarts readStarts) {
  /** Returns the position of a new consumer of a shard with {@code range}. */
  public static ConsumerPosition startAt(
      ConsumerRegistration registration, HashRange range, long sequence) {
    SnapshotScan snapshot =
        registration.start().equals(ConsumerStart.SNAPSHOT)
            ? SnapshotScan.INITIAL
            : SnapshotScan.NONE;
    return new ConsumerPosition(
        registration,
        sequence,
        RangePositions.of(range, sequence),
        CursorLimit.NONE,
        snapshot,
        ReadStarts.EMPTY);
  }

  /**
   * {@code formatVersion} is that of the shard state. Version 2 added the cursor limit, version 3
   * the snapshot, and version 4 the refused cursors and the read starts.
   */
  public static ConsumerPosition read(BinaryReader input, int formatVersion) {
    return new ConsumerPosition(
        ConsumerRegistration.read(input),
        input.readVarLong(),
        RangePositions.read(input),
        formatVersion == 1 ? CursorLimit.NONE : CursorLimit.read(input, formatVersion >= 4),
        formatVersion < 3 ? SnapshotScan.NONE : SnapshotScan.read(input),
        formatVersion < 4 ? ReadStarts.EMPTY : ReadStarts.read(input));
  }

  public void write(BinaryWriter output, int formatVersion) {
    registration.write(output);
    acknowledged.write(output.writeVarLong(startSequence));
    cursorLimit.write(output, formatVersion >= 4);
    snapshot.write(output);
    if (formatVersion >= 4) {
      readStarts.write(output);
    }
  }

  public ConsumerPosition withAcknowledged(RangePositions positions) {
    return new ConsumerPosition(
        registration, startSequence, positions, cursorLimit, snapshot, readStarts);
  }

  /** Ignores {@code limit} unless its version is higher than the current one. */
  public ConsumerPosition withCursorLimit(CursorLimit limit) {
    return new ConsumerPosition(
        registration,
        startSequence,
        acknowledged,
        cursorLimit.selectLatest(limit),
        snapshot,
        readStarts);
  }

  /**
   * Lowers the acknowledged positions to at most {@code position} and sets {@code limit}, if its
   * version is higher than the current one.
   */
  public ConsumerPosition rewindTo(long position, CursorLimit limit) {
    if (limit.version() <= cursorLimit.version()) {
      return this;
    }
    List<RangePositions.Entry> lowered =
        acknowledged.entries().stream()
            .map(
                each -> new RangePositions.Entry(each.range(), Math.min(each.position(), position)))
            .toList();
    return withCursorLimit(limit).withAcknowledged(new RangePositions(lowered));
  }

  /** Records the acknowledged positions of {@code range} as the start of {@code firstReadId}. */
  public ConsumerPosition recordReadStart(long firstReadId, HashRange range, int capacity) {
    return new ConsumerPosition(
        registration,
        startSequence,
        acknowledged,
        cursorLimit,
        snapshot,
        readStarts.addPositions(firstReadId, acknowledged.restrictTo(range), capacity));
  }

  public boolean hasSecondLevelFields() {
    return !readStarts.entries().isEmpty();
  }

  public ConsumerPosition withSnapshot(SnapshotScan scan) {
    return new ConsumerPosition(
        registration, startSequence, acknowledged, cursorLimit, scan, readStarts);
  }

  /**
   * Returns whether the snapshot still lacks the live {@code document} with {@code hash}. The first
   * change after the start logs the copy, and raises the document's sequence number.
   */
  public boolean needsCopy(long hash, Document document) {
    return hash >= snapshot.nextHash() && document.sequence() < startSequence;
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
