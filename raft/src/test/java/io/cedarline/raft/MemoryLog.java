package io.cedarline.raft;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A log whose writes become durable only when the test says so. */
final class MemoryLog implements RaftLog {
  private record Write(List<LogEntry> entries, HardState hardState, Runnable onDurable) {}

  final DiskImage visible;
  final DiskImage durable;
  private final Queue<Write> pendingWrites = new ArrayDeque<>();
  private final BooleanSupplier isCacheMiss;
  private final Consumer<LogEntry> durableEntryListener;

  MemoryLog(DiskImage image, BooleanSupplier isCacheMiss, Consumer<LogEntry> durableEntryListener) {
    visible = image.copy();
    durable = image;
    this.isCacheMiss = isCacheMiss;
    this.durableEntryListener = durableEntryListener;
    image.getEntries(image.getBaseIndex() + 1, image.getLastIndex()).forEach(durableEntryListener);
  }

  int getPendingWriteCount() {
    return pendingWrites.size();
  }

  /** Makes the oldest pending write durable and returns its callback. */
  Runnable persistNextWrite() {
    Write write = pendingWrites.remove();
    durable.hardState = write.hardState();
    durable.append(write.entries());
    write.entries().forEach(durableEntryListener);
    return write.onDurable();
  }

  void trim(long index) {
    visible.trim(index);
    durable.trim(index);
  }

  @Override
  public long getFirstIndex() {
    return visible.getBaseIndex() + 1;
  }

  @Override
  public long getLastIndex() {
    return visible.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return visible.getTerm(index);
  }

  @Override
  public Membership getMembership() {
    return visible.getMembership();
  }

  @Override
  public long getMembershipIndex() {
    return visible.getMembershipIndex();
  }

  @Override
  public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
    if (isCacheMiss.getAsBoolean()) {
      return List.of();
    }
    long toIndex = fromIndex;
    int byteCount = visible.getEntry(fromIndex).estimateByteCount();
    while (toIndex < getLastIndex() && byteCount < maxBytes) {
      byteCount += visible.getEntry(++toIndex).estimateByteCount();
    }
    return visible.getEntries(fromIndex, toIndex);
  }

  @Override
  public void append(List<LogEntry> entries, Runnable onDurable) {
    visible.append(entries);
    pendingWrites.add(new Write(List.copyOf(entries), visible.hardState, onDurable));
  }

  @Override
  public void saveHardState(HardState state, Runnable onDurable) {
    visible.hardState = state;
    pendingWrites.add(new Write(List.of(), state, onDurable));
  }
}
