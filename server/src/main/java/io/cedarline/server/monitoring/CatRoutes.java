package io.cedarline.server.monitoring;

import static io.cedarline.http.Method.GET;

import io.cedarline.cluster.health.ClusterHealth;
import io.cedarline.cluster.health.HealthService;
import io.cedarline.cluster.health.ShardHealth;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.NodeMetadata;
import io.cedarline.cluster.transport.HostAndPort;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.server.index.IndexSelection;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@code _cat} tables of shards, indices, nodes and health. */
public final class CatRoutes {
  private final String clusterName;
  private final HealthService healthService;

  private record CopyRow(ShardHealth shard, ShardHealth.Copy copy, @Nullable NodeMetadata node) {}

  private record IndexRow(IndexMetadata index, List<ShardHealth> shards) {}

  private record NodeRow(NodeMetadata node, ClusterHealth health) {
    List<ShardHealth.Copy> getCopies() {
      return health.shards().stream()
          .flatMap(shard -> shard.copies().stream())
          .filter(copy -> node.id().equals(copy.node()))
          .toList();
    }
  }

  private record HealthRow(ClusterHealth health, ShardCounts counts) {}

  public CatRoutes(String clusterName, HealthService healthService) {
    this.clusterName = clusterName;
    this.healthService = healthService;
  }

  public void register(Router router) {
    router.add(
        createRoute(
            createShardTable(), CatRoutes::listCopies, "/_cat/shards", "/_cat/shards/{index}"));
    router.add(
        createRoute(
            createIndexTable(), CatRoutes::listIndices, "/_cat/indices", "/_cat/indices/{index}"));
    router.add(createRoute(createNodeTable(), CatRoutes::listNodes, "/_cat/nodes"));
    router.add(
        createRoute(
            createHealthTable(),
            health -> List.of(new HealthRow(health, ShardCounts.of(health.shards()))),
            "/_cat/health"));
  }

  private <R> Route createRoute(
      CatTable<R> table, Function<ClusterHealth, List<R>> rowSource, String... paths) {
    return Route.of(GET)
        .at(paths)
        .withParameters(CatTable.PARAMETERS)
        .handledBy(
            request ->
                healthService
                    .getHealth(IndexSelection.parse(request).expression())
                    .thenApplyAsync(
                        health -> table.render(rowSource.apply(health), request.getParameters()),
                        request.getExecutor()));
  }

  private static List<CopyRow> listCopies(ClusterHealth health) {
    return health.shards().stream()
        .flatMap(shard -> shard.copies().stream().map(copy -> createRow(health, shard, copy)))
        .toList();
  }

  private static CopyRow createRow(ClusterHealth health, ShardHealth shard, ShardHealth.Copy copy) {
    return new CopyRow(
        shard, copy, copy.node() == null ? null : health.state().nodes().get(copy.node()));
  }

  private static CatTable<CopyRow> createShardTable() {
    return new CatTable<CopyRow>()
        .addColumn("index", row -> row.shard.indexName())
        .addColumn("shard", row -> row.shard.ordinal())
        .addColumn("prirep", row -> row.copy.leader() ? "p" : "r")
        .addColumn("state", row -> row.copy.state())
        .addColumn(
            "docs",
            row -> row.copy.state() == ShardHealth.State.STARTED ? row.copy.documentCount() : null)
        .addColumn("ip", row -> row.node == null ? null : getHost(row.node))
        .addColumn("node", row -> row.copy.node())
        .addColumn("range", row -> row.shard.shardId().range());
  }

  private static List<IndexRow> listIndices(ClusterHealth health) {
    return health.state().indices().values().stream()
        .map(index -> new IndexRow(index, health.getShards(index.name())))
        .filter(row -> !row.shards.isEmpty())
        .toList();
  }

  private static CatTable<IndexRow> createIndexTable() {
    return new CatTable<IndexRow>()
        .addColumn("health", row -> ClusterHealth.getWorstStatus(row.shards).getApiName())
        .addColumn("status", _ -> "open")
        .addColumn("index", row -> row.index.name())
        .addColumn("uuid", row -> row.index.uuid())
        .addColumn("pri", row -> row.shards.size())
        .addColumn("rep", row -> row.index.parseSettings().getReplicaCount())
        .addColumn("docs.count", row -> countDocuments(row.shards));
  }

  /** Returns null if a shard has no leader, because the sum would then be too low. */
  private static @Nullable Long countDocuments(List<ShardHealth> shards) {
    if (!shards.stream().allMatch(ShardHealth::hasLeader)) {
      return null;
    }
    return shards.stream().mapToLong(shard -> shard.copies().getFirst().documentCount()).sum();
  }

  private static List<NodeRow> listNodes(ClusterHealth health) {
    return health.state().nodes().values().stream().map(node -> new NodeRow(node, health)).toList();
  }

  private static CatTable<NodeRow> createNodeTable() {
    return new CatTable<NodeRow>()
        .addColumn("name", row -> row.node.id())
        .addColumn("ip", row -> getHost(row.node))
        .addColumn("http_address", row -> row.node.info().httpAddress())
        .addColumn("state", CatRoutes::getNodeState)
        .addColumn(
            "cluster_manager", row -> row.node.id().equals(row.health.metadataLeader()) ? "*" : "-")
        .addColumn("row", row -> row.node.row())
        .addColumn("shards", row -> row.getCopies().size())
        .addColumn(
            "leaders", row -> row.getCopies().stream().filter(ShardHealth.Copy::leader).count());
  }

  private static String getNodeState(NodeRow row) {
    if (!row.health.reachableNodes().contains(row.node.id())) {
      return "down";
    }
    return row.node.draining() ? "draining" : "up";
  }

  private CatTable<HealthRow> createHealthTable() {
    return new CatTable<HealthRow>()
        .addColumn("epoch", _ -> Instant.now().getEpochSecond())
        .addColumn("cluster", _ -> clusterName)
        .addColumn("status", row -> row.health.getStatus().getApiName())
        .addColumn("node.total", row -> row.health.reachableNodes().size())
        .addColumn("shards", row -> row.counts.active())
        .addColumn("pri", row -> row.counts.leaders())
        .addColumn("init", row -> row.counts.initializing())
        .addColumn("unassign", row -> row.counts.unassigned())
        .addColumn(
            "active_shards_percent",
            row -> String.format(Locale.ROOT, "%.1f%%", row.counts.getActivePercent()));
  }

  private static String getHost(NodeMetadata node) {
    return HostAndPort.parse(node.info().address()).host();
  }
}
