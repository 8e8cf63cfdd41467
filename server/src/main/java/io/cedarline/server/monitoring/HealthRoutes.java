package io.cedarline.server.monitoring;

import static io.cedarline.http.Method.GET;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cluster.health.ClusterHealth;
import io.cedarline.cluster.health.HealthService;
import io.cedarline.cluster.health.ShardHealth;
import io.cedarline.common.json.Json;
import io.cedarline.common.security.Role;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.metadata.placement.DrainStatus;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.server.index.IndexChangeRoutes;
import io.cedarline.server.index.IndexSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The {@code _cluster/health} endpoint. */
public final class HealthRoutes {
  private static final String UNCONFIRMED_PROBLEM =
      "this node reaches no leader that can confirm the credential, so it shows its other problems"
          + " and its indices only to a key from [api-keys.txt]";

  private final String clusterName;
  private final HealthService healthService;

  public HealthRoutes(String clusterName, HealthService healthService) {
    this.clusterName = clusterName;
    this.healthService = healthService;
  }

  public void register(Router router) {
    router.add(
        Route.of(Role.MONITOR, GET)
            .at("/_cluster/health", "/_cluster/health/{index}")
            .withoutClusterCheck()
            .withoutCredentialConfirmation()
            .withParameters(HealthCondition.PARAMETERS)
            .withParameters(IndexChangeRoutes.TIMEOUT_PARAMETERS)
            .withParameters("level", "local", "expand_wildcards", "wait_for_events")
            .handledBy(this::getHealth));
  }

  private CompletableFuture<RestResponse> getHealth(RestRequest request) {
    String level = request.getParameters().getChoice("level", "cluster", "indices", "shards");
    Predicate<ClusterHealth> condition = HealthCondition.parse(request.getParameters());
    // Metadata changes are applied before they are acknowledged, so no event is ever queued.
    request
        .getParameters()
        .getChoice("wait_for_events", "languid", "low", "normal", "high", "urgent", "immediate");
    String expression = IndexSelection.parseMetadataRead(request).expression();
    CompletableFuture<ClusterHealth> result =
        HealthCondition.PARAMETERS.stream().anyMatch(request.getParameters()::contains)
            ? request.failWhenClientGone(
                healthService.awaitHealth(
                    expression, condition, IndexChangeRoutes.parseTimeout(request)))
            : healthService.getHealth(expression);
    // The quorum can return, and the credential can be deleted, while the request waits.
    return result.thenCombineAsync(
        result.thenCompose(_ -> request.confirmCredential()),
        (health, isCredentialConfirmed) -> {
          boolean timedOut = !condition.test(health);
          ObjectNode body = renderCluster(health, timedOut);
          ArrayNode problems = body.putArray("problems");
          (isCredentialConfirmed ? listProblems(health) : List.of(UNCONFIRMED_PROBLEM))
              .forEach(problems::add);
          if (isCredentialConfirmed && !level.equals("cluster")) {
            putIndices(body.putObject("indices"), health, level.equals("shards"));
          }
          return RestResponse.ofJson(timedOut ? 408 : 200, body);
        },
        request.getExecutor());
  }

  private ObjectNode renderCluster(ClusterHealth health, boolean timedOut) {
    ShardCounts counts = ShardCounts.of(health.shards());
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("cluster_name", clusterName)
            .put("status", health.getStatus().getApiName())
            .put("timed_out", timedOut)
            .put("number_of_nodes", health.reachableNodes().size())
            .put(
                "number_of_data_nodes",
                health.reachableNodes().stream()
                    .map(health.state().nodes()::get)
                    .filter(node -> node == null || node.hasRole(NodeRole.DATA))
                    .count())
            .put("discovered_master", health.metadataLeader() != null)
            .put("discovered_cluster_manager", health.metadataLeader() != null);
    counts.putFields(body).put("active_shards_percent_as_number", counts.getActivePercent());
    // Clients require these fields, which count queues that only OpenSearch has.
    body.put("delayed_unassigned_shards", 0)
        .put("number_of_pending_tasks", 0)
        .put("number_of_in_flight_fetch", 0)
        .put("task_max_waiting_in_queue_millis", 0);
    return body;
  }

  private static List<String> listProblems(ClusterHealth health) {
    List<String> problems = new ArrayList<>(health.listProblems());
    problems.addAll(DrainStatus.listProblems(health.state(), health.listLeaderlessShards()));
    return problems;
  }

  private static void putIndices(ObjectNode target, ClusterHealth health, boolean includesShards) {
    for (IndexMetadata index : health.state().indices().values()) {
      List<ShardHealth> shards = health.getShards(index.name());
      if (shards.isEmpty()) {
        continue;
      }
      ObjectNode entry =
          target
              .putObject(index.name())
              .put("status", ClusterHealth.getWorstStatus(shards).getApiName())
              .put("number_of_shards", shards.size())
              .put("number_of_replicas", index.parseSettings().getReplicaCount());
      ShardCounts.of(shards).putFields(entry);
      if (includesShards) {
        putShards(entry.putObject("shards"), shards);
      }
    }
  }

  private static void putShards(ObjectNode target, List<ShardHealth> shards) {
    for (ShardHealth shard : shards) {
      ShardCounts.of(List.of(shard))
          .putFields(target.putObject(Integer.toString(shard.ordinal())))
          .put("status", shard.status().getApiName())
          .put("primary_active", shard.hasLeader());
    }
  }
}
