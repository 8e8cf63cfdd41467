package io.cedarline.raft;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftInvariants.Invariant;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Drives one {@link RaftNode} in virtual time, across crashes, and checks it after each flush. */
final class TestReplica {
  private record PendingRead(long readId, long minimumIndex) {}

  final ReplicaId id;

  /** Null while the replica is down. */
  RaftNode node;

  MemoryLog log;
  Duration maxSyncDelay = Duration.ofMillis(2);
  boolean syncStalled;
  boolean ticksSuspended;

  private final TestGroup group;
  private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
  private DiskImage disk;
  private long checkedCommitIndex;
  private boolean flushScheduled;
  private boolean syncScheduled;

  TestReplica(TestGroup group, ReplicaId id, DiskImage disk) {
    this.group = group;
    this.id = id;
    this.disk = disk;
    start(false);
    scheduleTick(group.drawDelay(RaftConfig.TICK_INTERVAL));
  }

  boolean isRunning() {
    return node != null;
  }

  boolean isLeader() {
    return isRunning() && node.getRole() == RoleType.LEADER;
  }

  boolean hasPendingReads() {
    return !pendingReads.isEmpty();
  }

  /** Returns the durable state. */
  DiskImage getDisk() {
    return disk;
  }

  void start(boolean suspect) {
    disk.hardState = disk.hardState.withSuspect(suspect || disk.hardState.suspect());
    log =
        new MemoryLog(
            disk, group::drawCacheMiss, entry -> group.invariants.recordDurable(id, entry));
    checkedCommitIndex = disk.getBaseIndex();
    node =
        new RaftNode(
            id,
            group.config,
            log,
            disk.hardState,
            0,
            (target, message) -> group.send(id, target, message),
            group.scheduler.createRandom());
    run(_ -> {});
  }

  /** Stops the replica. Only a random prefix of its unsynced writes reaches the disk. */
  void crash() {
    if (isRunning()) {
      int keptCount = syncStalled ? 0 : group.random.nextInt(log.getPendingWriteCount() + 1);
      for (int i = 0; i < keptCount; i++) {
        log.persistNextWrite();
      }
      node = null;
      pendingReads.clear();
    }
  }

  /** Restarts as a suspect on {@code oldDisk}. */
  void restartFrom(DiskImage oldDisk) {
    crash();
    disk = oldDisk.copy();
    start(true);
  }

  /** Replaces the log by {@code copy}, unless that would drop acknowledged entries. */
  void installCopy(DiskImage copy) {
    long lastIndex = copy.getLastIndex();
    if (!isRunning()
        || node.getCommitIndex() >= lastIndex
        || log.visible.contains(copy.getTerm(lastIndex), lastIndex)) {
      return;
    }
    while (log.getPendingWriteCount() > 0) {
      log.persistNextWrite();
    }
    crash();
    copy.hardState = disk.hardState;
    disk = copy;
    start(false);
  }

  void requestRead() {
    run(
        _ ->
            pendingReads.add(
                new PendingRead(node.requestRead(), group.invariants.getCommitIndex())));
  }

  /** Passes an input to the node, if it runs, and flushes soon, so that inputs form batches. */
  void run(Consumer<RaftNode> input) {
    if (!isRunning()) {
      return;
    }
    input.accept(node);
    checkCommits();
    if (!flushScheduled) {
      flushScheduled = true;
      group.scheduler.schedule(group.drawDelay(Duration.ofNanos(200_000)), this::flush);
    }
  }

  private void scheduleTick(Duration delay) {
    group.scheduler.schedule(
        delay,
        () -> {
          if (!ticksSuspended) {
            run(RaftNode::tick);
          }
          scheduleTick(RaftConfig.TICK_INTERVAL);
        });
  }

  private void flush() {
    flushScheduled = false;
    if (!isRunning()) {
      return;
    }
    node.flush();
    if (isLeader()) {
      group.invariants.checkLeader(id, node.getTerm(), log.visible);
    }
    checkCommits();
    checkReads();
    scheduleSync();
  }

  private void scheduleSync() {
    if (syncScheduled || syncStalled || log.getPendingWriteCount() == 0) {
      return;
    }
    syncScheduled = true;
    MemoryLog syncedLog = log;
    int writeCount = log.getPendingWriteCount();
    group.scheduler.schedule(
        group.drawDelay(maxSyncDelay),
        () -> {
          syncScheduled = false;
          run(
              _ -> {
                for (int i = 0; i < writeCount && log.equals(syncedLog) && !syncStalled; i++) {
                  log.persistNextWrite().run();
                }
              });
        });
  }

  private void checkCommits() {
    while (checkedCommitIndex < node.getCommitIndex()) {
      LogEntry entry = log.visible.getEntry(++checkedCommitIndex);
      group.invariants.checkCommit(id, node.getTerm(), entry, log.getMembership());
    }
    long index = node.getApplicableIndex();
    check(
        disk.contains(log.getTerm(index), index),
        Invariant.APPLY_REQUIRES_LOCAL_DURABILITY,
        "{} may apply index {}, which is not durable",
        id,
        index);
  }

  private void checkReads() {
    ConfirmedRead confirmed = node.getConfirmedRead();
    while (hasPendingReads() && pendingReads.element().readId() <= confirmed.readId()) {
      long minimumIndex = pendingReads.remove().minimumIndex();
      check(
          confirmed.index() >= minimumIndex,
          Invariant.READS_ARE_LINEARIZABLE,
          "{} reads at index {}, but {} was committed before the read",
          id,
          confirmed.index(),
          minimumIndex);
    }
  }

  @Override
  public String toString() {
    if (!isRunning()) {
      return id + " down";
    }
    return "%s %s %s log %d..%d commit %d %s"
        .formatted(
            id,
            node.getRole(),
            node.getHardState(),
            log.getFirstIndex(),
            log.getLastIndex(),
            node.getCommitIndex(),
            log.getMembership());
  }
}
