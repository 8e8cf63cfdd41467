package io.cedarline.server.operations;

import static io.cedarline.http.Method.GET;
import static io.cedarline.http.Method.POST;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.byquery.ByQueryService;
import io.cedarline.cluster.byquery.ImportByQuery;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.security.Role;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.metadata.group.MetadataClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The endpoints by which {@code cedarline backup} and {@code restore} carry keyed by-query tasks.
 */
public record TaskBackupRoutes(ByQueryService byQuery) {
  /** Longer than an election of the metadata leader. */
  private static final Duration LATEST_STATE_TIMEOUT = Duration.ofSeconds(5);

  public void register(Router router) {
    router.add(
        Route.of(Role.ADMIN, GET).at("/{index}/_backup/_tasks").handledBy(this::exportTasks));
    router.add(
        Route.of(Role.ADMIN, POST).at("/_restore/_tasks").withBody().handledBy(this::importTasks));
  }

  private CompletableFuture<RestResponse> exportTasks(RestRequest request) {
    return byQuery
        .exportTasks(request.getPathParameter("index"), LATEST_STATE_TIMEOUT)
        .thenApplyAsync(
            tasks -> RestResponse.ofJson(200, Map.of("tasks", tasks)), request.getExecutor());
  }

  private CompletableFuture<RestResponse> importTasks(RestRequest request) {
    request.reserveForBody(JsonMemory.estimateTreeBytes(request.getBody()));
    JsonNode body = Json.parseEnvelope(request.getBody(), ErrorType.PARSING, "request body");
    ImportByQuery command;
    try {
      command =
          Json.MAPPER
              .readerFor(ImportByQuery.class)
              .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
              .readValue(body);
    } catch (IOException e) {
      throw new CedarlineException(ErrorType.PARSING, "invalid [entries]: " + e.getMessage(), e);
    }
    return byQuery
        .importTasks(command, MetadataClient.DEFAULT_TIMEOUT)
        .thenApply(_ -> RestResponse.ofAcknowledged());
  }
}
