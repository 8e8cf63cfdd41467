package io.cedarline.storage.log;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import io.cedarline.storage.log.GroupState.Slice;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the state of one group, and submits its changes. */
record DurableGroupLog(GroupState state, GroupCommitter committer, LogCopier copier)
    implements GroupLog {
  @Override
  public ShardId getShardId() {
    return state.getShard();
  }

  @Override
  public ReplicaId getReplicaId() {
    return state.getReplica();
  }

  @Override
  public boolean isCorrupt() {
    return state.isCorrupt();
  }

  @Override
  public HardState getHardState() {
    return state.getHardState();
  }

  @Override
  public long getFirstIndex() {
    return state.getFirstIndex();
  }

  @Override
  public long getLastIndex() {
    return state.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return state.getTerm(index);
  }

  @Override
  public NavigableMap<Long, Membership> getMemberships() {
    return state.copyMemberships();
  }

  @Override
  public OptionalLong findSplitIndex(ShardId ancestor) {
    return state.getSplits().stream()
        .filter(split -> split.parent().equals(ancestor))
        .mapToLong(GroupImage.Split::index)
        .findFirst();
  }

  @Override
  public long getLastSplitIndex() {
    return state.getSplits().isEmpty() ? 0 : state.getSplits().getLast().index();
  }

  @Override
  public void append(@Nullable HardState hardState, List<LogEntry> entries, Runnable onDurable) {
    committer.submitChange(
        state, new LogRecord.Append(getShardId(), hardState, List.copyOf(entries)), onDurable);
  }

  @Override
  public List<LogEntry> readEntries(long fromIndex, long toIndex, long maxBytes) {
    EntryCollector collector = new EntryCollector(fromIndex, maxBytes);
    while (collector.acceptsUpTo(toIndex)) {
      Slice slice = state.findSlice(collector.getNextIndex());
      if (slice == null) {
        break;
      }
      try {
        slice.segment().read(Math.min(toIndex, slice.lastIndex()), collector);
      } catch (CorruptDataException e) {
        throw translateReadFailure(e, slice, fromIndex);
      }
    }
    return collector.getEntries();
  }

  @Override
  public List<LogEntry> readCachedEntries(long fromIndex, long toIndex, long maxBytes) {
    EntryCollector collector = new EntryCollector(fromIndex, maxBytes);
    while (collector.acceptsUpTo(toIndex)) {
      Slice slice = state.findSlice(collector.getNextIndex());
      if (slice == null
          || !slice.segment().tryReadCached(Math.min(toIndex, slice.lastIndex()), collector)) {
        break;
      }
    }
    return collector.getEntries();
  }

  @Override
  public long getByteCount(long fromIndex) {
    return state.listSlices(fromIndex, Long.MAX_VALUE).stream()
        .mapToLong(
            slice -> slice.segment().estimateByteCount(slice.firstIndex(), slice.lastIndex()))
        .sum();
  }

  @Override
  public long measureByteCount(long fromIndex, long toIndex) {
    long byteCount = 0;
    for (Slice slice : state.listSlices(fromIndex, toIndex)) {
      try {
        byteCount += slice.segment().measureByteCount(slice.firstIndex(), slice.lastIndex());
      } catch (CorruptDataException e) {
        throw translateReadFailure(e, slice, fromIndex);
      }
    }
    return byteCount;
  }

  private RuntimeException translateReadFailure(
      CorruptDataException failure, Slice slice, long fromIndex) {
    return slice.segment().isDeleted() ? new LogTrimmedException(getShardId(), fromIndex) : failure;
  }

  @Override
  public void trimPrefix(long newFirstIndex) {
    if (newFirstIndex > getFirstIndex()) {
      committer.submitChange(state, new LogRecord.Trim(getShardId(), newFirstIndex), () -> {});
    }
  }

  @Override
  public CompletableFuture<Void> export(long lastIndex, Path directory) {
    return copier.export(state, lastIndex, directory);
  }
}
