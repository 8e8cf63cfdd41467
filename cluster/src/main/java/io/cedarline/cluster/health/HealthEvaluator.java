package io.cedarline.cluster.health;

import io.cedarline.cluster.health.ShardHealth.Copy;
import io.cedarline.cluster.health.ShardHealth.State;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.group.GroupReports;
import io.cedarline.metadata.group.NodeReport;
import io.cedarline.metadata.placement.VoterCounts;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.raft.Membership;
import io.cedarline.replication.FollowerStatus;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.shard.ShardStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives health from the reports of the nodes that answered. */
final class HealthEvaluator {
  private static final String STALL_PROBLEM = "does not apply committed entries";

  private final ClusterState state;
  private final GroupReports groups;
  private final List<NodeId> reachableNodes;
  private final Map<NodeId, List<ShardId>> stalledShardsByNode = new HashMap<>();

  HealthEvaluator(ClusterState localState, List<HealthReport> healthReports) {
    for (HealthReport report : healthReports) {
      stalledShardsByNode.put(report.status().node().id(), report.progress().stalledShards());
    }
    List<NodeReport> reports = healthReports.stream().map(HealthReport::status).toList();
    ClusterState current = localState;
    for (NodeReport report : reports) {
      current = report.updateRoutes(current);
    }
    state = current;
    groups = new GroupReports(reports);
    reachableNodes = reports.stream().map(report -> report.node().id()).toList();
  }

  ClusterHealth evaluate(List<IndexMetadata> indices) {
    List<ShardHealth> shards = new ArrayList<>();
    indices.forEach(index -> shards.addAll(evaluateRange(index, HashRange.ALL)));
    return createHealth(shards);
  }

  /**
   * Evaluates only the shards of {@code previous} that are red or await a voter again, because in a
   * reshard some shard may be splitting at every moment. Leaves out the indices that {@code
   * latestState} no longer has.
   */
  ClusterHealth reevaluate(ClusterHealth previous, ClusterState latestState) {
    List<ShardHealth> shards = new ArrayList<>();
    for (ShardHealth shard : previous.shards()) {
      latestState
          .findIndex(shard.shardId().indexUuid())
          .ifPresent(
              index ->
                  shards.addAll(
                      shard.status() == HealthStatus.RED || isYellowWithAllCopies(shard)
                          ? evaluateRange(index, shard.shardId().range())
                          : List.of(shard)));
    }
    return createHealth(shards);
  }

  /**
   * Returns whether a group in this evaluator's {@code health} should recover soon: it is red, or a
   * follower lags, as each does until it has answered a new leader.
   */
  boolean expectsRecovery(ClusterHealth health) {
    return (health.metadataLeader() == null && canRecover(ShardId.METADATA))
        || health.shards().stream().anyMatch(this::expectsRecovery);
  }

  private boolean expectsRecovery(ShardHealth shard) {
    return shard.status() == HealthStatus.RED
        ? canRecover(shard.shardId())
        : isYellowWithAllCopies(shard) && !listLaggingFollowers(shard.shardId()).isEmpty();
  }

  private static boolean isYellowWithAllCopies(ShardHealth shard) {
    return shard.status() == HealthStatus.YELLOW
        && shard.copies().stream().allMatch(copy -> copy.state() == State.STARTED);
  }

  private List<ReplicaId> listLaggingFollowers(ShardId shardId) {
    return groups.findLeader(shardId).stream()
        .flatMap(leader -> leader.replica().followers().stream())
        .filter(follower -> !follower.current())
        .map(FollowerStatus::replicaId)
        .toList();
  }

  /** A reachable voter without a replica counts, because it may be about to split or create it. */
  private boolean canRecover(ShardId shardId) {
    ShardRoute route = Objects.requireNonNull(state.routes().get(shardId));
    long usableCount =
        route.membership().voters().stream()
            .filter(voter -> reachableNodes.contains(voter.node()))
            .filter(
                voter -> findEntry(route, voter).isEmpty() || findProblem(route, voter).isEmpty())
            .count();
    return usableCount >= route.membership().getQuorumSize()
        && groups.findLeader(shardId).filter(leader -> isStalled(leader.replica())).isEmpty();
  }

  private boolean isStalled(ReplicaStatus replica) {
    return stalledShardsByNode
        .getOrDefault(replica.replicaId().node(), List.of())
        .contains(replica.shardId());
  }

  private ClusterHealth createHealth(List<ShardHealth> unnumberedShards) {
    Map<String, Integer> shardCounts = new HashMap<>();
    List<ShardHealth> shards = new ArrayList<>();
    for (ShardHealth shard : unnumberedShards) {
      shards.add(shard.withOrdinal(shardCounts.merge(shard.indexName(), 1, Integer::sum) - 1));
    }
    ShardRoute route = Objects.requireNonNull(state.routes().get(ShardId.METADATA));
    ReplicaStatus leader =
        groups
            .findLeader(ShardId.METADATA)
            .map(GroupReports.Entry::replica)
            .filter(replica -> !isStalled(replica))
            .orElse(null);
    return new ClusterHealth(
        state,
        reachableNodes,
        leader == null ? null : leader.replicaId().node(),
        leader == null ? explainNoLeader(route) : findMetadataProblem(route),
        shards,
        List.of());
  }

  private List<ShardHealth> evaluateRange(IndexMetadata index, HashRange range) {
    int copyCount = VoterCounts.computeTarget(state, index);
    int searchReplicaCount = index.parseSettings().getSearchReplicaCount();
    return state.getRoutes(index.uuid(), range).stream()
        .map(route -> evaluateShard(index, route, copyCount, searchReplicaCount))
        .toList();
  }

  /** Green tells an operator that the next node may stop, so it must cover the metadata voters. */
  private @Nullable String findMetadataProblem(ShardRoute route) {
    List<NodeId> lagging =
        listLaggingFollowers(ShardId.METADATA).stream()
            .filter(route.membership()::isVoter)
            .map(ReplicaId::node)
            .filter(reachableNodes::contains)
            .toList();
    if (!lagging.isEmpty()) {
      return "the voters on nodes " + lagging + " have not caught up";
    }
    if (!VoterCounts.expectsSpareMetadataVoter(state) || hasSpareVoter(route)) {
      return null;
    }
    return VoterCounts.canTolerateFault(state, NodeRole.CLUSTER_MANAGER)
        ? explainNoSpareVoter(route)
        : "stopping a node can lose the majority: give a third node the role [cluster_manager]";
  }

  /** Returns whether the group keeps a quorum if any one node stops. */
  private boolean hasSpareVoter(ShardRoute route) {
    return streamVoterSets(route.membership())
        .allMatch(
            voters -> countAvailable(route, voters) > Membership.ofVoters(voters).getQuorumSize());
  }

  private static Stream<List<ReplicaId>> streamVoterSets(Membership membership) {
    return Stream.of(membership.voters(), membership.previousVoters())
        .filter(voters -> !voters.isEmpty());
  }

  private long countAvailable(ShardRoute route, List<ReplicaId> voters) {
    return voters.stream().filter(voter -> findQuorumProblem(route, voter).isEmpty()).count();
  }

  /** Returns why {@code voter} does not help its current leader to commit. */
  private Optional<String> findQuorumProblem(ShardRoute route, ReplicaId voter) {
    Optional<String> problem = findProblem(route, voter);
    return problem.isEmpty() && listLaggingFollowers(route.shardId()).contains(voter)
        ? Optional.of("node [" + voter.node() + "] does not keep up with the leader")
        : problem;
  }

  private String explainNoSpareVoter(ShardRoute route) {
    Membership membership = route.membership();
    List<String> problems = new ArrayList<>();
    for (ReplicaId member : membership.getMembers()) {
      if (streamVoterSets(membership).allMatch(voters -> voters.contains(member))) {
        findQuorumProblem(route, member).ifPresent(problems::add);
      } else if (!membership.isSearchReplica(member)) {
        problems.add("node [" + member.node() + "] has yet to become a voter");
      }
    }
    if (problems.isEmpty()) {
      problems.add(
          "no node is assigned to "
              + (VoterCounts.MIN_FAULT_TOLERANT_COUNT - membership.voters().size())
              + " of its voters");
    }
    return "stopping a node can lose the majority: " + String.join("; ", problems);
  }

  private ShardHealth evaluateShard(
      IndexMetadata index, ShardRoute route, int copyCount, int searchReplicaCount) {
    String indexName = index.name();
    ShardId shardId = route.shardId();
    Optional<ShardStatus> leaderStatus = groups.findLeaderStatus(shardId);
    ReplicaId leader =
        leaderStatus
            .flatMap(_ -> groups.findLeader(shardId))
            .map(entry -> entry.replica().replicaId())
            .orElse(null);
    Membership membership = route.membership();
    List<ReplicaId> dataMembers =
        Stream.concat(membership.voters().stream(), membership.learners().stream()).toList();
    List<Copy> copies = new ArrayList<>();
    membership.getMembers().forEach(member -> copies.add(evaluateCopy(route, member, leader)));
    for (int count = dataMembers.size(); count < copyCount; count++) {
      copies.add(new Copy(null, false, false, State.UNASSIGNED, 0));
    }
    for (int count = membership.searchReplicas().size(); count < searchReplicaCount; count++) {
      copies.add(new Copy(null, false, true, State.UNASSIGNED, 0));
    }
    copies.sort(Comparator.comparing(copy -> !copy.leader()));
    String outage = copies.getFirst().leader() ? findOutage(shardId) : explainNoLeader(route);
    if (outage != null) {
      return new ShardHealth(indexName, shardId, 0, HealthStatus.RED, copies, outage);
    }
    List<String> problems = new ArrayList<>();
    if (index.restoring()) {
      problems.add(
          "its index refuses clients until its restore finishes; if the restore has stopped, repeat"
              + " it or delete the index");
    }
    Optional.ofNullable(leaderStatus.orElseThrow().writeBlockReason()).ifPresent(problems::add);
    Optional<String> shortage = findShortage(route, dataMembers, copyCount, "replicas");
    if (shortage.isPresent()) {
      problems.add(shortage.get());
    } else if (copyCount >= VoterCounts.MIN_FAULT_TOLERANT_COUNT && !hasSpareVoter(route)) {
      problems.add(explainNoSpareVoter(route));
    }
    findShortage(route, membership.searchReplicas(), searchReplicaCount, "search replicas")
        .ifPresent(problems::add);
    return problems.isEmpty()
        ? new ShardHealth(indexName, shardId, 0, HealthStatus.GREEN, copies, null)
        : new ShardHealth(
            indexName, shardId, 0, HealthStatus.YELLOW, copies, String.join("; ", problems));
  }

  /** Returns why fewer than {@code targetCount} of {@code members} are started. */
  private Optional<String> findShortage(
      ShardRoute route, List<ReplicaId> members, int targetCount, String kind) {
    List<String> problems = new ArrayList<>();
    members.forEach(member -> findStartProblem(route, member).ifPresent(problems::add));
    int startedCount = members.size() - problems.size();
    if (startedCount >= targetCount) {
      return Optional.empty();
    }
    int unassignedCount = targetCount - members.size();
    if (unassignedCount > 0) {
      problems.add("no node is assigned to " + unassignedCount + " of them");
    }
    return Optional.of(
        "%d of %d %s are started: %s"
            .formatted(startedCount, targetCount, kind, String.join("; ", problems)));
  }

  /** Returns why {@code member} is not {@link State#STARTED}. */
  private Optional<String> findStartProblem(ShardRoute route, ReplicaId member) {
    String subject = "node [" + member.node() + "] ";
    Optional<GroupReports.Entry> entry = findEntry(route, member);
    if (entry.isPresent() && entry.get().replica().state() == ReplicaState.COPYING) {
      return Optional.of(subject + "is copying its replica");
    }
    Optional<String> problem = findProblem(route, member);
    if (problem.isPresent()) {
      return problem;
    }
    ShardStatus shard = entry.orElseThrow().shard();
    if (shard == null) {
      return Optional.of(subject + "is opening its replica");
    }
    if (route.membership().isLearner(member)) {
      return Optional.of(subject + "holds a learner that has not been promoted");
    }
    if (shard.unindexedDocument()) {
      return Optional.of(subject + "could not index a saved document; [_rollover] tries again");
    }
    return shard.searchable()
        ? Optional.empty()
        : Optional.of(subject + "has no search view within [index.search.max_staleness]");
  }

  /** Returns why a shard that has a leader serves no writes or no searches, or null. */
  private @Nullable String findOutage(ShardId shardId) {
    ReplicaStatus leader = groups.findLeader(shardId).orElseThrow().replica();
    if (isStalled(leader)) {
      String problem =
          leader.commitIndex() > leader.appliedIndex()
              ? STALL_PROBLEM
              : "cannot commit, because no majority of the voters syncs its entries";
      return "the leader on node [" + leader.replicaId().node() + "] " + problem;
    }
    List<ShardStatus> searchable =
        groups.getReplicas(shardId).stream()
            .flatMap(entry -> Stream.ofNullable(entry.shard()))
            .filter(ShardStatus::searchable)
            .toList();
    if (searchable.isEmpty()) {
      return "no replica has a search view within [index.search.max_staleness]";
    }
    return searchable.stream().allMatch(ShardStatus::unindexedDocument)
        ? "no replica could index a saved document; replace or delete the one that a search names"
        : null;
  }

  private Copy evaluateCopy(ShardRoute route, ReplicaId member, @Nullable ReplicaId leader) {
    GroupReports.Entry entry = findEntry(route, member).orElse(null);
    boolean isSearchReplica = route.membership().isSearchReplica(member);
    if (entry == null || entry.replica().state() == ReplicaState.FAILED) {
      return new Copy(member.node(), false, isSearchReplica, State.UNASSIGNED, 0);
    }
    ShardStatus shard = entry.shard();
    return new Copy(
        member.node(),
        member.equals(leader),
        isSearchReplica,
        findStartProblem(route, member).isEmpty() ? State.STARTED : State.INITIALIZING,
        shard == null ? 0 : shard.documentCount());
  }

  private Optional<GroupReports.Entry> findEntry(ShardRoute route, ReplicaId member) {
    return groups.getReplicas(route.shardId()).stream()
        .filter(entry -> entry.replica().replicaId().equals(member))
        .findFirst();
  }

  private String explainNoLeader(ShardRoute route) {
    List<String> problems =
        route.membership().voters().stream()
            .flatMap(voter -> findProblem(route, voter).stream())
            .toList();
    return problems.isEmpty()
        ? "no leader: an election is in progress"
        : "no leader: " + String.join("; ", problems);
  }

  private Optional<String> findProblem(ShardRoute route, ReplicaId voter) {
    String subject = "node [" + voter.node() + "] ";
    if (!reachableNodes.contains(voter.node())) {
      return Optional.of(subject + "is unreachable");
    }
    ReplicaStatus replica = findEntry(route, voter).map(GroupReports.Entry::replica).orElse(null);
    if (replica == null) {
      return Optional.of(subject + "does not hold its replica");
    }
    if (replica.state() == ReplicaState.FAILED) {
      return Optional.of(subject + "holds a failed replica");
    }
    if (!replica.suspect()) {
      return isStalled(replica) ? Optional.of(subject + STALL_PROBLEM) : Optional.empty();
    }
    List<NodeId> awaited = replica.awaitedPeers().stream().map(ReplicaId::node).toList();
    String unnamedPeers =
        route.membership().voters().size() > 1
            ? "the other voters"
            : "the cluster to confirm that it is the only voter,";
    return Optional.of(
        subject
            + "may have restarted on an old disk, and waits for "
            + (awaited.isEmpty() ? unnamedPeers : "nodes " + awaited)
            + " or for [cedarline node trust-disk]");
  }
}
