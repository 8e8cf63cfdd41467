package io.cedarline.server.monitoring;

import static io.cedarline.http.Method.GET;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.health.Readiness;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.json.Json;
import io.cedarline.common.security.Role;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import java.util.Optional;

/** The {@code _ready} endpoint, for load balancers. */
public record ReadinessRoutes(ClusterNode node) {
  private static final ErrorType NOT_READY = new ErrorType(503, "node_not_ready_exception");

  public void register(Router router) {
    router.add(
        Route.of(Role.MONITOR, GET)
            .at("/_ready")
            .withoutClusterCheck()
            .withoutCredentialConfirmation()
            .handledBy(_ -> checkReadiness().toFuture()));
  }

  private RestResponse checkReadiness() {
    NodeId id = node.getInfo().id();
    Optional<String> problem =
        new Readiness(id, node.getMetadata(), node.getReplication()).findProblem();
    if (problem.isPresent()) {
      throw new CedarlineException(NOT_READY, "node [" + id + "] is not ready: " + problem.get());
    }
    return RestResponse.ofJson(200, Json.MAPPER.createObjectNode().put("ready", true));
  }
}
