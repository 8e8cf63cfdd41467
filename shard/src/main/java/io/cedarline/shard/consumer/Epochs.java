package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Divides a shard's events by the leadership that logged them. After a start from old disks, a
 * shard uses sequence numbers and Raft terms again, but no epoch id.
 *
 * @param entries in ascending order of their first sequence number; empty until the first entry
 *     after feature level 1
 */
public record Epochs(List<Epoch> entries) {
  public static final Epochs EMPTY = new Epochs(List.of());

  /** The id of a position that follows no event, or whose shard has no epoch yet. */
  public static final long INITIAL_ID = 0;

  private static final int RANDOM_BIT_COUNT = 30;

  /** The events from {@code firstSequence} to the next epoch. {@code id} is positive. */
  public record Epoch(long id, long firstSequence) {}

  public static Epochs read(BinaryReader input) {
    return new Epochs(input.readList(in -> new Epoch(in.readLong(), in.readVarLong())));
  }

  public void write(BinaryWriter output) {
    output.writeList(
        entries, (epoch, out) -> out.writeLong(epoch.id).writeVarLong(epoch.firstSequence));
  }

  /**
   * Returns a random id above all earlier ones. With correct clocks, it is also above those of
   * epochs that the shard has lost, by which a restore tells them from those that followed its
   * backup.
   */
  public long generateId(long epochMillis, RandomGenerator random) {
    long timeBits = (epochMillis / 1000) << RANDOM_BIT_COUNT;
    return Math.max(timeBits, findId(Long.MAX_VALUE)) + random.nextLong(1, 1L << RANDOM_BIT_COUNT);
  }

  /** Returns a random id for the events of feature level 1, below that of any leader's epoch. */
  public static long generateFirstLevelId(RandomGenerator random) {
    return EMPTY.generateId(0, random);
  }

  /** Returns whether feature level 1 can have issued {@code position}, and so without an epoch. */
  boolean isFirstLevelPosition(long position) {
    return findId(position) < (1L << RANDOM_BIT_COUNT);
  }

  /**
   * Adds an epoch. It replaces the last one, if that has no event. The first epoch includes the
   * earlier events, which disks from below feature level 2 may lack.
   */
  public Epochs beginEpoch(long id, long firstSequence) {
    List<Epoch> updated = new ArrayList<>(entries.subList(0, countEpochsBefore(firstSequence)));
    updated.add(new Epoch(id, entries.isEmpty() ? 0 : firstSequence));
    return new Epochs(List.copyOf(updated));
  }

  /** Returns the epochs that {@link #findIds} needs for {@code position} and all higher ones. */
  public Epochs retainFrom(long position) {
    int firstIndex = Math.max(0, countEpochsBefore(position) - 1);
    return new Epochs(List.copyOf(entries.subList(firstIndex, entries.size())));
  }

  /** Replaces each position by the epoch id of the event before it. */
  public RangePositions findIds(RangePositions positions) {
    return new RangePositions(
        positions.entries().stream()
            .map(entry -> new RangePositions.Entry(entry.range(), findId(entry.position())))
            .toList());
  }

  /** Returns the epoch id of the event before {@code position}. */
  public long findId(long position) {
    int epochCount = countEpochsBefore(position);
    return epochCount == 0 ? INITIAL_ID : entries.get(epochCount - 1).id;
  }

  /**
   * Returns a sink's token: {@code position}, combined with the epoch id of the event before it.
   */
  public long computeToken(long position) {
    return findId(position) ^ position;
  }

  /**
   * Returns the epoch ids from which {@link #computeToken} made the tokens of {@code positions}.
   */
  public static RangePositions extractIds(RangePositions tokens, RangePositions positions) {
    List<RangePositions.Entry> ids = new ArrayList<>();
    for (RangePositions.Entry token : tokens.entries()) {
      for (RangePositions.Entry entry : positions.restrictTo(token.range()).entries()) {
        ids.add(new RangePositions.Entry(entry.range(), token.position() ^ entry.position()));
      }
    }
    return new RangePositions(ids);
  }

  private int countEpochsBefore(long position) {
    int epochCount = entries.size();
    while (epochCount > 0 && entries.get(epochCount - 1).firstSequence >= position) {
      epochCount--;
    }
    return epochCount;
  }
}
