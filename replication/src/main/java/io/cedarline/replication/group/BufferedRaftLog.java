package io.cedarline.replication.group;

import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import io.cedarline.raft.RaftLog;
import io.cedarline.storage.log.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Combines the Raft core's writes of one loop turn into one atomic log write. The loop owns it.
 *
 * <p>It also keeps the suspect flag on disk after the core has cleared it, until every entry that
 * the log held at that moment is applied. One of them may be a split that this node had already
 * carried out before it lost part of its disk, and with it the votes cast in the children.
 */
final class BufferedRaftLog implements RaftLog {
  private static final long NO_DEFERRAL = -1;

  private final GroupLog log;
  private final EntryLoader loader;
  private final Executor replicaLoop;
  private final NavigableMap<Long, Membership> memberships;

  private List<LogEntry> pendingEntries = new ArrayList<>();
  private List<Runnable> pendingCallbacks = new ArrayList<>();
  private @Nullable HardState pendingHardState;
  private HardState hardState;
  private int unsyncedAppendCount;
  private long suspectUntilIndex = NO_DEFERRAL;

  BufferedRaftLog(GroupLog log, EntryLoader loader, Executor replicaLoop) {
    this.log = log;
    this.loader = loader;
    this.replicaLoop = replicaLoop;
    memberships = new TreeMap<>(log.getMemberships());
    hardState = log.getHardState();
  }

  @Override
  public long getFirstIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastIndex() {
    return pendingEntries.isEmpty() ? log.getLastIndex() : pendingEntries.getLast().index();
  }

  @Override
  public long getTerm(long index) {
    if (pendingEntries.isEmpty() || index < pendingEntries.getFirst().index()) {
      return log.getTerm(index);
    }
    return pendingEntries.get((int) (index - pendingEntries.getFirst().index())).term();
  }

  @Override
  public Membership getMembership() {
    return getMembershipAt(Long.MAX_VALUE);
  }

  Membership getMembershipAt(long index) {
    return Objects.requireNonNull(memberships.floorEntry(index)).getValue();
  }

  @Override
  public long getMembershipIndex() {
    return memberships.lastKey();
  }

  @Override
  public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
    writePending();
    return loader.readEntries(fromIndex, log.getLastIndex(), maxBytes);
  }

  @Override
  public void append(List<LogEntry> entries, Runnable onDurable) {
    long firstIndex = entries.getFirst().index();
    if (firstIndex <= getLastIndex()) {
      writePending();
      memberships.tailMap(firstIndex, true).clear();
      loader.invalidateLoads();
    }
    for (LogEntry entry : entries) {
      pendingEntries.add(entry);
      if (entry.payload() instanceof LogEntry.MembershipChange change) {
        memberships.put(entry.index(), change.membership());
      }
    }
    unsyncedAppendCount++;
    pendingCallbacks.add(
        () -> {
          unsyncedAppendCount--;
          onDurable.run();
        });
  }

  boolean hasUnsyncedEntries() {
    return unsyncedAppendCount > 0;
  }

  @Override
  public void saveHardState(HardState state, Runnable onDurable) {
    if (hardState.suspect() && !state.suspect()) {
      suspectUntilIndex = getLastIndex();
    }
    hardState = state;
    pendingHardState = state.withSuspect(isSuspectOnDisk());
    pendingCallbacks.add(onDurable);
  }

  /** Returns the suspect flag that a restart, or the children of a split, would start with. */
  boolean isSuspectOnDisk() {
    return hardState.suspect() || suspectUntilIndex != NO_DEFERRAL;
  }

  /** Stores a deferred clearing of the suspect flag, if {@code appliedIndex} allows it. */
  void clearSuspectIfApplied(long appliedIndex) {
    if (suspectUntilIndex != NO_DEFERRAL && appliedIndex >= suspectUntilIndex) {
      suspectUntilIndex = NO_DEFERRAL;
      pendingHardState = hardState;
      writePending();
    }
  }

  void writePending() {
    if (pendingEntries.isEmpty() && pendingHardState == null) {
      return;
    }
    List<Runnable> callbacks = pendingCallbacks;
    log.append(
        pendingHardState,
        pendingEntries,
        () -> replicaLoop.execute(() -> callbacks.forEach(Runnable::run)));
    pendingEntries = new ArrayList<>();
    pendingCallbacks = new ArrayList<>();
    pendingHardState = null;
  }

  /** Drops the entries up to the applied {@code index}. */
  void trimPrefix(long index) {
    log.trimPrefix(index + 1);
    memberships.headMap(Objects.requireNonNull(memberships.floorKey(index)), false).clear();
  }
}
