package io.cedarline.simulation.cluster;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.Task;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.shard.Document;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.ShardView;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.simulation.history.Invariant;
import io.cedarline.storage.document.StoreEntry;
import io.cedarline.storage.document.Table;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/** Looks inside all nodes at once, which no client can. */
public final class ClusterInspector {
  private static final int MIN_VOTER_COUNT = 3;

  private final Environment environment;

  public ClusterInspector(Environment environment) {
    this.environment = environment;
  }

  private Machine getMachine(ReplicaId replica) {
    return environment.getMachines().stream()
        .filter(machine -> machine.getId().equals(replica.node()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns why some group could not survive the loss of a disk, if that is so. */
  public Optional<String> findReplicationProblem() {
    ClusterState state = environment.getLatestState();
    if (!state.routes().containsKey(ShardId.METADATA)) {
      return Optional.of("no node has the cluster state");
    }
    for (Machine machine : environment.getMachines()) {
      NodeMetadata metadata = state.nodes().get(machine.getId());
      // A new index would be placed on a disk that the metadata wrongly believes to exist.
      if (metadata != null
          && metadata.live()
          && !(machine.isReady() && metadata.info().equals(machine.getNode().getInfo()))) {
        return Optional.of("the metadata about " + machine + " is outdated");
      }
    }
    for (ShardRoute route : state.routes().values()) {
      List<ReplicaId> voters = route.membership().voters();
      if (voters.size() < MIN_VOTER_COUNT
          || !voters.stream().allMatch(voter -> isHealthy(route, voter))) {
        return Optional.of("the voters of " + route + " are not all healthy");
      }
    }
    return Optional.empty();
  }

  private static List<ReplicaId> listPermanentMembers(ShardRoute route) {
    return route.membership().getMembers().stream()
        .filter(member -> !route.membership().isLearner(member))
        .toList();
  }

  private boolean isHealthy(ShardRoute route, ReplicaId voter) {
    Machine machine = getMachine(voter);
    return machine.isReady()
        && machine.getNode().getReplication().getStatuses().stream()
            .anyMatch(
                status ->
                    status.shardId().equals(route.shardId())
                        && status.replicaId().equals(voter)
                        && (status.state() == ReplicaState.LEADER
                            || status.state() == ReplicaState.FOLLOWER)
                        && status.leader() != null
                        && !status.suspect()
                        && route.membership().equals(status.membership()));
  }

  /** Returns whether all voters are healthy, and none has been deposed without knowing it. */
  public boolean hasOnlyCurrentLeaders() {
    List<ReplicaStatus> statuses =
        environment.getReadyMachines().stream()
            .flatMap(machine -> machine.getNode().getReplication().getStatuses().stream())
            .toList();
    return findReplicationProblem().isEmpty()
        && statuses.stream()
            .filter(status -> status.state() == ReplicaState.LEADER)
            .noneMatch(leader -> statuses.stream().anyMatch(other -> contradicts(other, leader)));
  }

  private static boolean contradicts(ReplicaStatus other, ReplicaStatus leader) {
    return other.shardId().equals(leader.shardId())
        ? other.term() > leader.term()
        : other.shardId().overlaps(leader.shardId());
  }

  public List<ShardReplica> listReplicas(UUID indexUuid) {
    return environment.getReadyMachines().stream()
        .flatMap(machine -> machine.getNode().getLocalShards().getReplicas().stream())
        .filter(replica -> replica.getShardId().indexUuid().equals(indexUuid))
        .toList();
  }

  /** Returns why the cluster is not at rest, if that is so. */
  public Optional<String> findUnfinishedWork() {
    ClusterState state = environment.getLatestState();
    if (!state.pendingFences().isEmpty()) {
      return Optional.of("fences are pending: " + state.pendingFences());
    }
    for (Task task : state.tasks().values()) {
      if (!task.isCompleted()) {
        return Optional.of(task + " is running");
      }
    }
    for (Machine machine : environment.getReadyMachines()) {
      for (ReplicaStatus status : machine.getNode().getReplication().getStatuses()) {
        ShardRoute route = state.routes().get(status.shardId());
        if (route == null || !listPermanentMembers(route).contains(status.replicaId())) {
          return Optional.of(status.replicaId() + " of " + status.shardId() + " is not a voter");
        }
        if (route.membership().isSearchReplica(status.replicaId())
            && !isHealthy(route, status.replicaId())) {
          return Optional.of("a search replica is not healthy: " + status);
        }
      }
      for (ShardReplica replica : machine.getNode().getLocalShards().getReplicas()) {
        if (replica.getStatus().cleanupPending() || !replica.getStatus().searchable()) {
          return Optional.of(machine + " reports " + replica.getStatus());
        }
        if (replica.getFeedState().consumers().size()
            != state.getConsumers(replica.getShardId().indexUuid()).size()) {
          return Optional.of(
              machine + " has other consumers than the metadata: " + replica.getFeedState());
        }
      }
    }
    return findReplicationProblem();
  }

  /** Returns the sum of the next sequence numbers of all replicas, which rises with each event. */
  public long sumSequenceNumbers() {
    return environment.getReadyMachines().stream()
        .flatMap(machine -> machine.getNode().getLocalShards().getReplicas().stream())
        .mapToLong(replica -> replica.getStatus().nextSequence())
        .sum();
  }

  /** Returns how many searches the running processes have answered with maintained results. */
  public long countMaintainedHits() {
    return environment.getReadyMachines().stream()
        .map(machine -> machine.getRuntime().getCounters())
        .mapToLong(counters -> counters.getValue(NodeCounter.SEARCH_CACHE_MAINTAINED_HITS))
        .sum();
  }

  /** Checks the replicas of a cluster that is at rest against each other. */
  public void checkConvergence(String indexName, boolean comparesOutcomes) {
    ClusterState state = environment.getLatestState();
    IndexMetadata index = state.indices().get(indexName);
    for (ShardRoute route : state.getRoutes(index.uuid())) {
      Machine first = getMachine(route.membership().voters().getFirst());
      for (ReplicaId voter : listPermanentMembers(route)) {
        for (Table table : Table.values()) {
          if (table != Table.OUTCOMES || comparesOutcomes) {
            Map<String, String> expected = readTable(first, route.shardId(), table);
            Map<String, String> actual = readTable(getMachine(voter), route.shardId(), table);
            check(
                actual.equals(expected),
                Invariant.REPLICAS_CONVERGE,
                "{} of {} is {} on {}, but {} on {}",
                table,
                route.shardId(),
                actual,
                voter,
                expected,
                first);
          }
        }
        checkSearchIndex(getMachine(voter), route.shardId(), index.definition().generation());
      }
    }
  }

  /** Returns every id and value that any voter holds as a live document. */
  public Set<String> readDocuments(UUID indexUuid) {
    Set<String> documents = new TreeSet<>();
    for (ShardRoute route : environment.getLatestState().getRoutes(indexUuid)) {
      for (ReplicaId voter : listPermanentMembers(route)) {
        for (StoreEntry entry : scanTable(getMachine(voter), route.shardId(), Table.DOCUMENTS)) {
          if (StoredValue.CODEC.decode(entry.value()) instanceof StoredValue.Live) {
            String id = new TableKey(Table.DOCUMENTS, entry.key()).getDocumentId();
            documents.add(id + "=" + HexFormat.of().formatHex(entry.value()));
          }
        }
      }
    }
    return documents;
  }

  private static List<StoreEntry> scanTable(Machine machine, ShardId shard, Table table) {
    return machine
        .getSimulatedNode()
        .getDocumentStore(shard)
        .scan(table, shard, null, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  private static Map<String, String> readTable(Machine machine, ShardId shard, Table table) {
    Map<String, String> values = new TreeMap<>();
    for (StoreEntry entry : scanTable(machine, shard, table)) {
      values.put(entry.key().toString(), HexFormat.of().formatHex(entry.value()));
    }
    return values;
  }

  private static void checkSearchIndex(Machine machine, ShardId shard, int generation) {
    Map<String, List<Long>> expected = new TreeMap<>();
    for (StoreEntry entry : scanTable(machine, shard, Table.DOCUMENTS)) {
      if (StoredValue.CODEC.decode(entry.value())
          instanceof StoredValue.Live(Document document, _)) {
        String id = new TableKey(Table.DOCUMENTS, entry.key()).getDocumentId();
        expected.put(id, List.of(document.sequence()));
      }
    }
    Map<String, List<Long>> actual = new TreeMap<>();
    List<ShardView> views =
        machine
            .getNode()
            .getLocalShards()
            .acquireViews(shard.indexUuid(), generation, shard.range());
    for (ShardView view : views) {
      try (view) {
        view.getReader()
            .scanDocuments(
                shard.range(),
                document ->
                    actual
                        .computeIfAbsent(document.id(), _ -> new ArrayList<>())
                        .add(document.seqNo()));
      }
    }
    check(
        !views.isEmpty() && actual.equals(expected),
        Invariant.P1_SAVED_WRITES_BECOME_SEARCHABLE,
        "the search index of {} on {} holds {}, expected {}",
        shard,
        machine,
        actual,
        expected);
  }

  /** Describes every replica, for a failure message. */
  public String describeReplicas() {
    return environment.getMachines().stream()
        .map(
            machine ->
                machine.isReady()
                    ? machine.getNode().getReplication().getStatuses().stream()
                        .map(status -> "  " + status + "\n")
                        .collect(Collectors.joining("", machine + ":\n", ""))
                    : machine + " is down\n")
        .collect(Collectors.joining("", "\n", ""));
  }
}
