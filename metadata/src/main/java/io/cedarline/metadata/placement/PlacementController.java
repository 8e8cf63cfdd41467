package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.ClusterSnapshot;
import io.cedarline.metadata.group.GroupReports;
import io.cedarline.metadata.group.NodeReport;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.Task;
import io.cedarline.replication.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces, drains and balances replicas. It stores nothing: each step derives its actions from the
 * memberships that the leaders report, and each leader checks an action again before it acts. One
 * loop owns the state, which only paces the actions.
 */
final class PlacementController implements ClusterController {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementController.class);

  /** The time that a new metadata leader waits for the heartbeats of all live nodes. */
  private static final Duration WARM_UP = Duration.ofSeconds(3);

  /** The time after which an action that shows no effect is planned again. */
  private static final Duration ACTION_TIMEOUT = Duration.ofSeconds(2);

  private record PendingAction(PlacementAction action, LedGroup groupBefore, Deadline timeout) {
    boolean isOver(LedGroup group) {
      return timeout.hasPassed()
          || !group.getMembership().equals(groupBefore.getMembership())
          || !group.getLeaderNode().equals(groupBefore.getLeaderNode());
    }
  }

  private final Clock clock;
  private final PlacementSettings settings;
  private final Consumer<PlacementAction> sender;
  private final NodeHistory history;
  private final OutageTracker outages;
  private final WriteRates writeRates = new WriteRates();
  private final Map<ShardId, PendingAction> pendingActions = new TreeMap<>();
  private final Map<NodeId, Deadline> nextDeletionTimes = new TreeMap<>();
  private long term;
  private Deadline warmUpEnd;

  PlacementController(Clock clock, PlacementSettings settings, Consumer<PlacementAction> sender) {
    this.clock = clock;
    this.settings = settings;
    this.sender = sender;
    outages = new OutageTracker(clock, settings);
    history = new NodeHistory(clock, settings.deadNodeTimeout());
    warmUpEnd = Deadline.after(clock, WARM_UP);
  }

  Optional<String> findProblem() {
    return outages.findProblem();
  }

  /** Any thread. Call it for each new state, whether or not this node leads. */
  void observeState(ClusterState state) {
    outages.observeState(state);
  }

  @Override
  public void runStep(ClusterSnapshot snapshot) {
    if (snapshot.term() != term) {
      term = snapshot.term();
      warmUpEnd = Deadline.after(clock, WARM_UP);
    }
    outages.observe(snapshot);
    SortedMap<NodeId, PlacementNode> nodes = history.observeNodes(snapshot, outages);
    SortedMap<ShardId, LedGroup> groups = collectGroups(snapshot);
    pendingActions
        .entrySet()
        .removeIf(
            entry -> {
              LedGroup group = groups.get(entry.getKey());
              return group == null
                  ? entry.getValue().timeout().hasPassed()
                  : entry.getValue().isOver(group);
            });
    PlacementPlan plan =
        new PlacementPlan(
            nodes,
            groups.values(),
            pendingActions.values().stream().map(PendingAction::action).toList());
    history.observeMembers(groups.values(), plan);
    history.observeSearchReplicas(groups, nodes.values());
    List<LedGroup> idleGroups = new ArrayList<>();
    for (LedGroup group : groups.values()) {
      if (!pendingActions.containsKey(group.getShardId()) && !tryReplaceSlowLeader(plan, group)) {
        idleGroups.add(group);
      }
    }
    if (warmUpEnd.hasPassed()) {
      deleteRemovedReplicas(snapshot.state(), nodes.values(), groups);
      planMemberships(plan, idleGroups, awaitsMetadataRemoval(groups));
      planSearchReplicas(snapshot, plan, idleGroups);
      if (plan.getActions().isEmpty()
          && pendingActions.isEmpty()
          && groups.size() == snapshot.state().routes().size()) {
        planBalance(plan, groups.values());
      }
    }
    for (PlacementAction action : plan.getActions()) {
      LedGroup group = Optional.ofNullable(groups.get(action.shardId())).orElseThrow();
      pendingActions.put(
          action.shardId(),
          new PendingAction(action, group, Deadline.after(clock, ACTION_TIMEOUT)));
      sendAction(action);
    }
  }

  /**
   * Returns whether it planned a transfer. A successor with a low disk would hand it back, and so
   * would the next voter to be removed.
   */
  private static boolean tryReplaceSlowLeader(PlacementPlan plan, LedGroup group) {
    if (!plan.getNode(group.getLeaderNode()).slow()) {
      return false;
    }
    Optional<ReplicaId> surplus = plan.findSurplusVoter(group);
    Optional<ReplicaId> successor =
        plan.listSuccessors(group)
            .filter(voter -> surplus.filter(voter::equals).isEmpty())
            .filter(voter -> !plan.getNode(voter.node()).slow())
            .filter(voter -> !plan.getNode(voter.node()).diskLow())
            .findFirst();
    successor.ifPresent(voter -> plan.addTransfer(group, voter));
    return successor.isPresent();
  }

  private void sendAction(PlacementAction action) {
    LOGGER.info("placement: {}", action);
    sender.accept(action);
  }

  private SortedMap<ShardId, LedGroup> collectGroups(ClusterSnapshot snapshot) {
    ClusterState state = snapshot.state();
    GroupReports reports = new GroupReports(snapshot.reports().values());
    Map<ShardId, ReplicaSize> sizes = new HashMap<>();
    BinaryOperator<ReplicaSize> selectLarger =
        BinaryOperator.maxBy(Comparator.comparingLong(ReplicaSize::documentCount));
    for (NodeReport report : snapshot.reports().values()) {
      ReplicaSize.estimateAll(report).forEach((id, size) -> sizes.merge(id, size, selectLarger));
    }
    writeRates.retainShards(state.routes().keySet());
    SortedMap<ShardId, LedGroup> groups = new TreeMap<>();
    for (IndexMetadata index : state.indices().values()) {
      int voterCount = VoterCounts.computeTarget(state, index);
      boolean movable =
          state.getRunningTasks(index.uuid()).stream()
              .allMatch(task -> task.type() == Task.Type.REPAIR);
      for (ShardRoute route : state.getRoutes(index.uuid())) {
        reports
            .findLeader(route.shardId())
            .map(leader -> leader.shard())
            .ifPresent(
                shard ->
                    writeRates.recordSequence(
                        route.shardId(), shard.nextSequence(), clock.getNanoTime()));
        reports
            .findLeader(route.shardId())
            .ifPresent(
                leader ->
                    groups.put(
                        route.shardId(),
                        new LedGroup(
                            leader.replica(),
                            voterCount,
                            movable,
                            leader.shard() == null ? 0 : leader.shard().lastComparedReplica(),
                            sizes.getOrDefault(route.shardId(), ReplicaSize.ZERO),
                            writeRates.getWeight(route.shardId()))));
      }
    }
    reports
        .findLeader(ShardId.METADATA)
        .ifPresent(
            leader ->
                groups.put(
                    ShardId.METADATA,
                    new LedGroup(
                        leader.replica(),
                        computeMetadataVoterCount(state, leader.replica()),
                        true,
                        Long.MAX_VALUE,
                        ReplicaSize.ZERO,
                        0)));
    return groups;
  }

  /** The group has an odd size, and keeps a larger one that its bootstrap chose. */
  private int computeMetadataVoterCount(ClusterState state, ReplicaStatus leader) {
    int currentCount = Optional.ofNullable(leader.membership()).orElseThrow().voters().size();
    return VoterCounts.computeMetadataTarget(
        state, Math.max(settings.metadataVoterCount(), currentCount));
  }

  /**
   * The metadata group gets the nodes' capacity for copies first, because every rebuild depends on
   * it. The groups with the fewest current voters follow.
   */
  private void planMemberships(
      PlacementPlan plan, Collection<LedGroup> groups, boolean defersShardJoins) {
    MembershipPlanner planner = new MembershipPlanner(plan, history::isLost, defersShardJoins);
    groups.stream()
        .sorted(
            Comparator.comparing((LedGroup group) -> !group.getShardId().equals(ShardId.METADATA))
                .thenComparingLong(
                    group -> group.getVoters().stream().filter(group.status()::isCurrent).count()))
        .forEach(planner::planNextStep);
  }

  /** The leaders notice a wiped node at different times, so a shard may be ready to copy first. */
  private boolean awaitsMetadataRemoval(Map<ShardId, LedGroup> groups) {
    LedGroup group = groups.get(ShardId.METADATA);
    return group != null
        && group.getVoters().stream()
            .anyMatch(
                voter -> history.isMissing(ShardId.METADATA, voter) && group.canRemove(voter));
  }

  private static void planSearchReplicas(
      ClusterSnapshot snapshot, PlacementPlan plan, Collection<LedGroup> groups) {
    ClusterState state = snapshot.state();
    GroupReports reports = new GroupReports(snapshot.reports().values());
    Set<ShardId> busyShards =
        plan.getActions().stream().map(PlacementAction::shardId).collect(Collectors.toSet());
    Map<UUID, Integer> targetCounts = new HashMap<>();
    for (LedGroup group : groups) {
      ShardRoute route = state.routes().get(group.getShardId());
      if (route != null
          && !busyShards.contains(group.getShardId())
          && !(route.searchNodes().isEmpty() && group.getMembership().searchReplicas().isEmpty())) {
        int targetCount =
            targetCounts.computeIfAbsent(
                group.getShardId().indexUuid(),
                uuid ->
                    state.findIndex(uuid).orElseThrow().parseSettings().getSearchReplicaCount());
        new SearchReplicaPlanner(plan, reports, group, route.searchNodes(), targetCount)
            .planNextStep();
      }
    }
  }

  /** Moves start in rounds, because the source of a running move still counts as loaded. */
  private static void planBalance(PlacementPlan plan, Collection<LedGroup> groups) {
    BalancePlanner planner = new BalancePlanner(plan);
    List<LedGroup> settled = groups.stream().filter(LedGroup::isSettled).toList();
    if (settled.size() == groups.size()) {
      settled.stream().filter(LedGroup::movable).forEach(planner::planMove);
    }
    if (plan.getActions().isEmpty()) {
      settled.forEach(planner::planTransfer);
    }
  }

  private void deleteRemovedReplicas(
      ClusterState state, Collection<PlacementNode> nodes, Map<ShardId, LedGroup> groups) {
    nextDeletionTimes.values().removeIf(Deadline::hasPassed);
    for (PlacementNode node : nodes) {
      List<PlacementAction> deletions = new ArrayList<>();
      for (ReplicaStatus replica : node.replicas()) {
        if (isRemoved(state, groups, replica) || history.isForgotten(replica)) {
          deletions.add(
              new PlacementAction.DeleteReplica(node.id(), replica.shardId(), replica.replicaId()));
        }
      }
      if (!deletions.isEmpty()
          && nextDeletionTimes.putIfAbsent(node.id(), Deadline.after(clock, ACTION_TIMEOUT))
              == null) {
        deletions.forEach(this::sendAction);
      }
    }
  }

  /**
   * A replica's number is the index of the entry that added it, and no identity is added twice. So
   * an applied membership at or after that index that lacks the replica proves its removal, however
   * old the report is. A replica that missed a split needs that proof from every descendant.
   */
  private static boolean isRemoved(
      ClusterState state, Map<ShardId, LedGroup> groups, ReplicaStatus replica) {
    ShardId shardId = replica.shardId();
    ReplicaId replicaId = replica.replicaId();
    List<ShardRoute> routes = state.getRoutes(shardId.indexUuid(), shardId.range());
    return !routes.isEmpty()
        && routes.stream()
            .map(route -> groups.get(route.shardId()))
            .allMatch(
                group ->
                    group != null
                        && !group.getShardId().isAncestorOf(shardId)
                        && group.provesRemoval(replicaId));
  }
}
