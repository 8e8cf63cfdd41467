package io.cedarline.server.monitoring;

import static io.cedarline.http.Method.GET;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.index.Limits;
import io.cedarline.common.json.Json;
import io.cedarline.common.security.Role;
import io.cedarline.common.text.Wildcards;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.transport.HostAndPort;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.Version;

/** {@code GET /}, and {@code _nodes} as far as clients need it to discover nodes. */
public final class NodeInfoRoutes {
  private static final String BUILD_TYPE = "cedarline";

  private final String clusterName;
  private final NodeId localNode;
  private final MetadataClient metadata;
  private final BuildInfo build = BuildInfo.load();

  public NodeInfoRoutes(String clusterName, NodeId localNode, MetadataClient metadata) {
    this.clusterName = clusterName;
    this.localNode = localNode;
    this.metadata = metadata;
  }

  public void register(Router router) {
    router.add(
        Route.of(Role.MONITOR, GET)
            .at("/")
            .withoutClusterCheck()
            .handledBy(_ -> describeLocalNode().toFuture()));
    router.add(
        Route.of(Role.MONITOR, GET)
            .at("/_nodes", "/_nodes/http", "/_nodes/{nodes}", "/_nodes/{nodes}/http")
            .withParameters("timeout")
            .handledBy(this::listNodes));
  }

  private RestResponse describeLocalNode() {
    ClusterState state = metadata.getState();
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("name", localNode.name())
            .put("cluster_name", clusterName)
            .put("cluster_uuid", state.isFormed() ? state.clusterUuid().toString() : "_na_");
    body.putObject("version")
        .put("distribution", "opensearch")
        .put("number", BuildInfo.API_VERSION)
        .put("build_type", BUILD_TYPE)
        .put("build_hash", build.version())
        .put("build_date", "unknown")
        .put("build_snapshot", build.version().endsWith("-SNAPSHOT"))
        .put("lucene_version", Version.LATEST.toString())
        .put("minimum_wire_compatibility_version", BuildInfo.API_VERSION)
        .put("minimum_index_compatibility_version", BuildInfo.API_VERSION);
    return RestResponse.ofJson(200, body.put("tagline", "Cedarline " + build.version()));
  }

  /** Answers from the local cluster state, and leaves out nodes that are known to be down. */
  private CompletableFuture<RestResponse> listNodes(RestRequest request) {
    // Sniffers send a timeout, which an answer from local state always meets.
    request.getParameters().getDuration("timeout", Duration.ZERO);
    String selectors = Objects.requireNonNullElse(request.findPathParameter("nodes"), "_all");
    ClusterState state = metadata.getState();
    List<NodeMetadata> selected =
        Arrays.stream(selectors.split(","))
            .flatMap(selector -> selectNodes(state, localNode, selector).stream())
            .distinct()
            .filter(NodeMetadata::live)
            .toList();
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putObject("_nodes")
        .put("total", selected.size())
        .put("successful", selected.size())
        .put("failed", 0);
    ObjectNode nodes = body.put("cluster_name", clusterName).putObject("nodes");
    selected.forEach(node -> putNode(nodes.putObject(node.id().name()), node));
    return RestResponse.ofJson(200, body).toFuture();
  }

  static List<NodeMetadata> selectNodes(ClusterState state, NodeId localNode, String selector) {
    if (!state.isFormed()) {
      throw MetadataClient.createNotFormedError();
    }
    String pattern =
        switch (selector) {
          case "_all" -> "*";
          case "_local" -> localNode.name();
          default -> selector;
        };
    List<NodeMetadata> nodes =
        state.nodes().values().stream()
            .filter(node -> Wildcards.matches(pattern, node.id().name()))
            .toList();
    if (nodes.isEmpty() && !pattern.contains("*")) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "[" + selector + "] is neither a node name nor a supported [_nodes] section");
    }
    return nodes;
  }

  private void putNode(ObjectNode target, NodeMetadata node) {
    String host = HostAndPort.parse(node.info().address()).host();
    target
        .put("name", node.id().name())
        .put("transport_address", node.info().address())
        .put("host", host)
        .put("ip", host)
        .put("version", BuildInfo.API_VERSION)
        .put("build_type", BUILD_TYPE)
        .put("build_hash", node.info().release().version());
    ArrayNode roles = target.putArray("roles");
    node.info().listRoles().forEach(role -> roles.add(role.toString()));
    ObjectNode attributes = target.putObject("attributes").put("row", Integer.toString(node.row()));
    if (node.info().zone() != null) {
      attributes.put("zone", node.info().zone());
    }
    ObjectNode http = target.putObject("http");
    http.putArray("bound_address").add(node.info().httpAddress());
    http.put("publish_address", node.info().httpAddress())
        .put("max_content_length_in_bytes", Limits.MAX_REQUEST_BYTES);
  }
}
