package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.group.ClusterSnapshot;
import io.cedarline.metadata.group.NodeCapacity;
import io.cedarline.metadata.group.NodeReport;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.shard.ShardStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defers the rebuild of nodes that fall silent together. Their cause is usually shared and passes,
 * and their replicas would load the remaining nodes when those are busiest. The controller's loop
 * owns the state; any thread may get the problem. See journal/zone-outages.md.
 */
final class OutageTracker {
  private final Clock clock;
  private final PlacementSettings settings;

  /** Nodes return one by one, so each gets the dead-node timeout after the outage has ended. */
  private final Map<NodeId, Deadline> deferrals = new HashMap<>();

  /** When this node first saw each absent node marked as not live, also as a metadata follower. */
  private final Map<NodeId, Long> lossNanos = new ConcurrentHashMap<>();

  private volatile @Nullable String problem;

  OutageTracker(Clock clock, PlacementSettings settings) {
    this.clock = clock;
    this.settings = settings;
  }

  boolean isDeferred(NodeId node) {
    return deferrals.containsKey(node);
  }

  /** Returns why a rebuild waits, as the predicate of a sentence about the metadata leader. */
  Optional<String> findProblem() {
    return Optional.ofNullable(problem);
  }

  /** Any thread. Call it for each new state, whether or not this node leads. */
  void observeState(ClusterState state) {
    lossNanos.keySet().removeIf(node -> state.isLive(node) || !state.nodes().containsKey(node));
    state.nodes().keySet().stream()
        .filter(node -> !state.isLive(node))
        .forEach(node -> lossNanos.putIfAbsent(node, clock.getNanoTime()));
  }

  void observe(ClusterSnapshot snapshot) {
    deferrals.values().removeIf(Deadline::hasPassed);
    SortedMap<NodeId, Duration> silences = findCorrelatedSilences(snapshot);
    Optional<String> obstacle =
        silences.isEmpty() ? Optional.empty() : findObstacle(snapshot, silences);
    for (NodeId node : silences.keySet()) {
      if (obstacle.isPresent()) {
        deferrals.put(node, Deadline.after(clock, settings.deadNodeTimeout()));
      } else {
        deferrals.remove(node);
      }
    }
    problem =
        obstacle
            .map(
                reason ->
                    "does not rebuild the replicas of nodes %s, which fell silent together, %s; drain those that will not return"
                        .formatted(silences.keySet(), reason))
            .orElse(null);
  }

  /** Returns the voters' nodes that fell silent within the dead-node timeout of another one. */
  private SortedMap<NodeId, Duration> findCorrelatedSilences(ClusterSnapshot snapshot) {
    ClusterState state = snapshot.state();
    SortedMap<NodeId, Duration> silences = new TreeMap<>(snapshot.silences());
    silences
        .keySet()
        .removeIf(
            node ->
                state.isLive(node)
                    || state.routes().values().stream()
                        .noneMatch(route -> route.getVoterNodes().contains(node)));
    Map<NodeId, Duration> absences = new HashMap<>(silences);
    absences.replaceAll(this::measureAbsence);
    absences.forEach(
        (node, absence) -> {
          if (absences.values().stream().filter(other -> areClose(absence, other)).count() < 2) {
            silences.remove(node);
          }
        });
    return silences;
  }

  /** A {@code silence} starts no earlier than this leader's term, however old the loss is. */
  private Duration measureAbsence(NodeId node, Duration silence) {
    long nowNanos = clock.getNanoTime();
    return Duration.ofNanos(
        Math.max(silence.toNanos(), nowNanos - lossNanos.getOrDefault(node, nowNanos)));
  }

  private boolean areClose(Duration first, Duration second) {
    return first.minus(second).abs().compareTo(settings.deadNodeTimeout()) < 0;
  }

  private Optional<String> findObstacle(ClusterSnapshot snapshot, Map<NodeId, Duration> silences) {
    if (Collections.min(silences.values()).compareTo(settings.outageTimeout()) < 0) {
      return Optional.of("before [outage-timeout]");
    }
    List<NodeReport> dataReports =
        snapshot.reports().values().stream()
            .filter(report -> report.node().listRoles().contains(NodeRole.DATA))
            .toList();
    double growth = estimateGrowth(snapshot.state(), dataReports, silences.keySet());
    List<NodeCapacity> capacities =
        dataReports.stream().flatMap(report -> Stream.ofNullable(report.capacity())).toList();
    ToDoubleFunction<NodeCapacity> getDiskDeficit =
        capacity -> growth * capacity.usedDiskBytes() - capacity.freeDiskBytes();
    ToDoubleFunction<NodeCapacity> getMemoryDeficit =
        capacity -> growth * capacity.usedMemoryBytes() - capacity.freeMemoryBytes();
    return describeDeficit("disk space", capacities.stream().mapToDouble(getDiskDeficit).sum())
        .or(
            () ->
                describeDeficit(
                    "search memory", capacities.stream().mapToDouble(getMemoryDeficit).sum()));
  }

  private static Optional<String> describeDeficit(String resource, double byteCount) {
    return byteCount <= 0
        ? Optional.empty()
        : Optional.of(
            "because the other nodes lack about %d MiB of %s"
                .formatted((long) Math.ceil(byteCount / (1 << 20)), resource));
  }

  /** Returns the documents on {@code silentNodes}, as a share of those in {@code reports}. */
  private static double estimateGrowth(
      ClusterState state, List<NodeReport> reports, Set<NodeId> silentNodes) {
    Map<ShardId, Long> documentCounts = new HashMap<>();
    long presentCount = 0;
    for (NodeReport report : reports) {
      for (ShardStatus shard : report.shards()) {
        documentCounts.merge(shard.shardId(), shard.documentCount(), Math::max);
        presentCount += shard.documentCount();
      }
    }
    long absentCount = 0;
    for (ShardRoute route : state.routes().values()) {
      absentCount +=
          documentCounts.getOrDefault(route.shardId(), 0L)
              * route.getVoterNodes().stream().filter(silentNodes::contains).count();
    }
    return (double) absentCount / Math.max(1, presentCount);
  }
}
