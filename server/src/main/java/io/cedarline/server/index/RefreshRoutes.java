package io.cedarline.server.index;

import static io.cedarline.http.Method.GET;
import static io.cedarline.http.Method.POST;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.security.Role;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.placement.VoterCounts;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.writecoordination.DocumentCoordinator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@code _refresh} and {@code _flush} endpoints. */
public final class RefreshRoutes {
  private final MetadataClient metadata;
  private final DocumentCoordinator documents;

  public RefreshRoutes(MetadataClient metadata, DocumentCoordinator documents) {
    this.metadata = metadata;
    this.documents = documents;
  }

  public void register(Router router) {
    router.add(
        Route.of(Role.WRITE, POST, GET)
            .withoutCredentialConfirmation()
            .at("/_refresh", "/{index}/_refresh")
            .withParameters(IndexSelection.PARAMETERS)
            .withParameters("timeout")
            .handledBy(this::refreshIndices));
    router.add(
        Route.of(Role.WRITE, POST, GET)
            .withoutCredentialConfirmation()
            .at("/_flush", "/{index}/_flush")
            .withParameters(IndexSelection.PARAMETERS)
            .withParameters("timeout", "force", "wait_if_ongoing")
            .handledBy(this::flushIndices));
  }

  /**
   * An acknowledged write is already durable on a majority. A replica confirms a refresh only after
   * it has synced and indexed that write too, which is what a flush adds.
   */
  private CompletableFuture<RestResponse> flushIndices(RestRequest request) {
    request.getParameters().getBoolean("force", false);
    request.getParameters().getBoolean("wait_if_ongoing", true);
    return refreshIndices(request);
  }

  private CompletableFuture<RestResponse> refreshIndices(RestRequest request) {
    Duration timeout =
        request.getParameters().getDuration("timeout", MetadataClient.DEFAULT_TIMEOUT);
    return metadata
        .resolve(IndexSelection.parse(request).createLookup())
        .thenCompose(
            indices ->
                Futures.collectAll(
                        indices.stream()
                            .map(index -> documents.makeSearchable(index, timeout))
                            .toList())
                    .thenApply(
                        confirmedCounts ->
                            RestResponse.ofJson(
                                200, renderCounts(metadata.getState(), indices, confirmedCounts))));
  }

  /** Returns a body with {@code _shards}, given how many replicas of each index answered. */
  static ObjectNode renderCounts(
      ClusterState state, List<IndexMetadata> indices, List<Integer> confirmedCounts) {
    int copyCount = 0;
    for (IndexMetadata index : indices) {
      copyCount += index.parseSettings().getShardCount() * VoterCounts.computeTarget(state, index);
    }
    int confirmedCount = confirmedCounts.stream().mapToInt(Integer::intValue).sum();
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putObject("_shards")
        .put("total", Math.max(copyCount, confirmedCount))
        .put("successful", confirmedCount)
        .put("failed", 0);
    return body;
  }
}
