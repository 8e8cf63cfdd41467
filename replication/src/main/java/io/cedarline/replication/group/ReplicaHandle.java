package io.cedarline.replication.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.runtime.Futures;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.LogPosition;
import io.cedarline.raft.Membership;
import io.cedarline.raft.RaftNode;
import io.cedarline.raft.RoleType;
import io.cedarline.replication.ReadIndexAge;
import io.cedarline.replication.copy.ReplicaExport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The operations that a host performs on a replica. Thread-safe: each runs on the replica's loop,
 * and fails if the replica has stopped.
 */
public final class ReplicaHandle {
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_HANDOVER_POLL_COUNT = 60;

  private final Replica replica;
  private final RaftNode raft;
  private final BufferedRaftLog log;
  private final FollowerMonitor followers;
  private final MembershipChanger membershipChanger;
  private final ReadIndexHistory readHistory;
  private final ReplicaExporter exporter;

  ReplicaHandle(
      Replica replica,
      RaftNode raft,
      BufferedRaftLog log,
      FollowerMonitor followers,
      MembershipChanger membershipChanger,
      ReadIndexHistory readHistory,
      ReplicaExporter exporter) {
    this.replica = replica;
    this.raft = raft;
    this.log = log;
    this.followers = followers;
    this.membershipChanger = membershipChanger;
    this.readHistory = readHistory;
    this.exporter = exporter;
  }

  public void campaign() {
    replica.executeIfRunning(raft::campaign);
  }

  public void transferLeadership(ReplicaId target) {
    replica.executeIfRunning(() -> raft.transferLeadership(target));
  }

  /**
   * Precedes a planned stop, and never fails. A successor serves reads only after a commit in its
   * term, for which a voter with a full disk may be unable to store the entries. A leader with such
   * a voter therefore hands over, and stays for that commit.
   */
  public CompletableFuture<Void> prepareStop() {
    return composeOnLoop(
            () -> {
              replica.markStopPlanned();
              return followers.hasVoterWithoutSpace() && followers.findSuccessor().isPresent()
                  ? handOverTerm(raft.getTerm(), MAX_HANDOVER_POLL_COUNT)
                  : CompletableFuture.completedFuture(null);
            })
        .exceptionally(_ -> null);
  }

  /** Repeats the transfer, because it may time out, or be refused while another is in progress. */
  private CompletableFuture<Void> handOverTerm(long term, int pollCount) {
    if (pollCount == 0 || log.getTerm(raft.getCommitIndex()) > term) {
      return CompletableFuture.completedFuture(null);
    }
    followers.findSuccessor().ifPresent(raft::transferLeadership);
    return Futures.delay(replica.getLoop(), HANDOVER_POLL_INTERVAL)
        .thenCompose(_ -> composeOnLoop(() -> handOverTerm(term, pollCount - 1)));
  }

  public CompletableFuture<ReplicaId> addMember(NodeId node, boolean isSearchReplica) {
    return composeOnLoop(() -> membershipChanger.addMember(node, isSearchReplica));
  }

  public CompletableFuture<Void> changeMembership(Membership expected, Membership updated) {
    return composeOnLoop(() -> membershipChanger.changeMembership(expected, updated));
  }

  public CompletableFuture<ReplicaExport> exportReplica(
      NodeId target, LogPosition committed, Path directory) {
    return composeOnLoop(
        () ->
            exporter.exportReplica(
                replica.requireStateMachine(), committed, formsVoterPairWith(target), directory));
  }

  private boolean formsVoterPairWith(NodeId node) {
    Membership membership = log.getMembership();
    return membership.getElectorate().stream()
        .anyMatch(
            peer ->
                peer.node().equals(node) && membership.hasVoterPair(replica.getReplicaId(), peer));
  }

  public CompletableFuture<List<ReadIndexAge>> measureReadIndexAges() {
    return CompletableFuture.supplyAsync(
        () -> {
          Membership membership = replica.getStatus().membership();
          if (!replica.isLeader() || raft.getRole() != RoleType.LEADER || membership == null) {
            throw replica.createNotLeaderException();
          }
          return membership.getMembers().stream()
              .map(
                  member ->
                      member.equals(replica.getReplicaId())
                          ? new ReadIndexAge(member.node(), Duration.ZERO)
                          : readHistory.measureAge(member.node()))
              .toList();
        },
        replica.getLoop());
  }

  /** Clears the suspect flag, and yields whether it was set. */
  public CompletableFuture<Boolean> trustDisk() {
    return supplyOnLoop(
        () -> {
          boolean wasSuspect = log.isSuspectOnDisk();
          raft.trustDisk();
          log.clearSuspectIfApplied(Long.MAX_VALUE);
          return wasSuspect;
        });
  }

  /**
   * Yields whether this replica is not suspect, and its latest membership has just it and {@code
   * peer} as the voters or as the previous voters. A replica that has logged its own removal is no
   * such peer, because {@code peer} may since have committed entries alone.
   */
  public CompletableFuture<Boolean> isIntactSolePeerOf(ReplicaId peer) {
    return supplyOnLoop(
        () ->
            !log.isSuspectOnDisk()
                && log.getMembership().isVoter(replica.getReplicaId())
                && log.getMembership().hasVoterPair(replica.getReplicaId(), peer));
  }

  public CompletableFuture<Long> getCommitIndex() {
    return supplyOnLoop(raft::getCommitIndex);
  }

  /**
   * Commits up to {@code previous} and appends the {@code entries} after it, all of which another
   * replica knows to be committed. Yields false if this log lacks {@code previous}.
   */
  public CompletableFuture<Boolean> appendCommitted(LogPosition previous, List<LogEntry> entries) {
    return supplyOnLoop(
        () -> {
          boolean isPresent = raft.commitIfPresent(previous);
          if (isPresent) {
            raft.appendCommitted(entries);
          }
          return isPresent;
        });
  }

  private <T> CompletableFuture<T> composeOnLoop(Supplier<CompletableFuture<T>> operation) {
    return supplyOnLoop(operation).thenCompose(future -> future);
  }

  private <T> CompletableFuture<T> supplyOnLoop(Supplier<T> operation) {
    return CompletableFuture.supplyAsync(
        () -> {
          replica.requireRunning();
          replica.requestFlush();
          return operation.get();
        },
        replica.getLoop());
  }
}
