package io.cedarline.acceptance.security;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertError;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.client.http.Credentials;
import io.cedarline.launcher.ManagedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes that one node misses: the revocation of a key, and a deletion that stays pending. */
class FenceIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3).enableSecurity();

  /**
   * Longer than a node that has just started tries to reach the metadata leader before it
   * authenticates.
   */
  private static final Duration AUTHENTICATION_DELAY = Duration.ofMillis(1200);

  private static ApiResponse sendAsAdmin(String method, String path, @Nullable String body)
      throws IOException {
    return cluster.getNode(0).getClient().send(method, path, body);
  }

  private static boolean isAcknowledged(ApiResponse response) {
    return assertStatus(response, 200).get("acknowledged").asBoolean();
  }

  private static ApiClient createKeyClient(String keyName, ManagedProcess node) throws Exception {
    String key =
        assertStatus(
                sendAsAdmin("PUT", "/_security/api_keys/" + keyName, "{\"roles\":[\"admin\"]}"),
                200)
            .get("api_key")
            .asText();
    return new ApiClient(
        List.of(node.getUrl()),
        cluster.getAccess().nodeSettings().withCredentials(Credentials.ofApiKey(key)));
  }

  /**
   * Returns a client of {@code staleNode} with an admin key whose deletion that node has missed.
   */
  private static ApiClient revokeKeyAndIsolateNode(ManagedProcess staleNode, String readablePath)
      throws Exception {
    ApiClient client = createKeyClient("old", staleNode);
    assertStatus(client.get(readablePath), 200);

    staleNode.kill();
    assertThat(isAcknowledged(sendAsAdmin("DELETE", "/_security/api_keys/old", null))).isTrue();
    cluster.getNode(0).pause();
    cluster.getNode(1).pause();
    cluster.restart(List.of(staleNode));
    return client;
  }

  @Test
  void isolatedNodeTrustsItsDiskOnlyForTheConfiguredAdminKey() throws Exception {
    ManagedProcess staleNode = cluster.getNode(2);
    ApiClient client = revokeKeyAndIsolateNode(staleNode, "/_security/api_keys");
    String path = "/_nodes/" + staleNode.getName() + "/_trust_disk";

    try {
      ApiResponse refusal = client.send("POST", path, null);
      assertError(refusal, 503, "cluster_manager_not_discovered_exception");
      assertThat(refusal.toString()).contains("api-keys.txt");
      assertStatus(staleNode.getClient().send("POST", path, null), 200);
    } finally {
      cluster.getNode(0).resume();
      cluster.getNode(1).resume();
    }
    cluster.awaitGreen();
    assertStatus(client.send("POST", path, null), 401);
  }

  /** The node's own shard confirms the settings, but cannot know of a dynamic field. */
  @Test
  void isolatedNodeShowsItsMappingsOnlyWithLocal() throws Exception {
    cluster.createIndex(
        "spread", "{\"settings\":{\"number_of_shards\":3,\"number_of_replicas\":0}}");
    ApiClient client = cluster.getNode(2).getClient();
    cluster.getNode(0).pause();
    cluster.getNode(1).pause();
    try {
      Polling.waitUntil("the lease expires", () -> client.get("/spread/_mapping").status() == 503);
      assertError(client.get("/spread"), 503, "cluster_manager_not_discovered_exception");
      assertStatus(client.get("/spread/_mapping?local=true"), 200);
      assertStatus(client.get("/spread/_settings"), 200);
    } finally {
      cluster.getNode(0).resume();
      cluster.getNode(1).resume();
    }
    cluster.awaitGreen();
    assertStatus(sendAsAdmin("DELETE", "/spread", null), 200);
  }

  @Test
  void refusesRequestsThatItAuthenticatedWithARevokedKey() throws Exception {
    cluster.createIndex("listings", "{}");
    assertStatus(sendAsAdmin("PUT", "/listings/_doc/1?refresh=true", "{}"), 201);
    ApiClient client = revokeKeyAndIsolateNode(cluster.getNode(2), "/listings/_doc/1");

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<ApiResponse>> responses =
          List.of(
              executor.submit(() -> client.get("/listings/_doc/1")),
              executor.submit(() -> client.get("/listings/_search")),
              executor.submit(() -> client.send("PUT", "/listings/_doc/2", "{}")),
              executor.submit(() -> client.send("PUT", "/other", "{}")));
      Thread.sleep(AUTHENTICATION_DELAY);
      cluster.getNode(0).resume();
      cluster.getNode(1).resume();
      for (Future<ApiResponse> response : responses) {
        assertThat(response.get().status()).as("%s", response.get()).isIn(401, 503);
      }
    }
    cluster.awaitGreen();
    assertStatus(sendAsAdmin("GET", "/listings/_doc/2", null), 404);
    assertStatus(sendAsAdmin("GET", "/other", null), 404);
  }

  @Test
  void reportsADeletionAsPendingUntilTheOperatorOverridesItsFence() throws Exception {
    cluster.createIndex("lost", "{\"settings\":{\"number_of_shards\":6,\"number_of_replicas\":0}}");
    cluster.getNode(2).kill();
    assertThat(assertStatus(sendAsAdmin("GET", "/_cluster/fences", null), 200).get("pending"))
        .isEmpty();

    assertThat(isAcknowledged(sendAsAdmin("DELETE", "/lost?timeout=5s", null))).isFalse();
    assertThat(
            assertStatus(sendAsAdmin("GET", "/_cluster/fences", null), 200)
                .at("/pending/0/changes"))
        .hasToString("[{\"type\":\"index_deletion\",\"name\":\"lost\"}]");
    assertError(sendAsAdmin("PUT", "/lost?timeout=3s", "{}"), 503, "fence_pending_exception");

    assertError(
        sendAsAdmin("DELETE", "/_cluster/fences/lost", null), 400, "illegal_argument_exception");
    assertStatus(sendAsAdmin("DELETE", "/_cluster/fences/lost?accept_data_loss=true", null), 200);
    assertStatus(sendAsAdmin("DELETE", "/_cluster/fences/lost?accept_data_loss=true", null), 404);
    assertThat(isAcknowledged(sendAsAdmin("PUT", "/lost", "{}"))).isTrue();
    cluster.restart(List.of(cluster.getNode(2)));
    cluster.awaitGreen();
  }

  @Test
  void healthThatWaitsForTheQuorumHasDetailsForAStoredKey() throws Exception {
    cluster.createIndex("awaited", "{}");
    ApiClient client = createKeyClient("waiting", cluster.getNode(2));
    assertStatus(client.get("/_tasks"), 200);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<ApiResponse> response;
      cluster.getNode(0).pause();
      cluster.getNode(1).pause();
      try {
        Polling.waitUntil("the key is unconfirmed", () -> isUnconfirmed(client));
        response =
            executor.submit(
                () ->
                    client.get(
                        "/_cluster/health/awaited?wait_for_status=green&level=indices&timeout=60s"));
        // This outlasts the timeout of a confirmation that began with the waiting request.
        assertThat(isUnconfirmed(client)).isTrue();
      } finally {
        cluster.getNode(0).resume();
        cluster.getNode(1).resume();
      }
      JsonNode health = assertStatus(response.get(), 200);
      assertThat(health.at("/indices/awaited/status").asText()).as("%s", health).isEqualTo("green");
    }
    cluster.awaitGreen();
  }

  private static boolean isUnconfirmed(ApiClient client) throws Exception {
    return assertStatus(client.get("/_cluster/health"), 200)
        .path("problems")
        .toString()
        .contains("confirm the credential");
  }

  @Test
  void isolatedNodeServesItsOwnStateOnlyToAConfiguredKey() throws Exception {
    cluster.createIndex("offers", "{}");
    ManagedProcess staleNode = cluster.getNode(2);
    ApiClient client = revokeKeyAndIsolateNode(staleNode, "/offers/_mapping");
    try {
      assertThat(client.get("/_metrics").body())
          .asString(UTF_8)
          .contains("cedarline_shards{", "cedarline_replicas{")
          .doesNotContain("cedarline_disk_usable_bytes", "offers");
      JsonNode health = assertStatus(client.get("/_cluster/health?level=indices"), 200);
      assertThat(health.path("status").asText()).isEqualTo("red");
      assertThat(health.toString()).doesNotContain("offers");
      for (String path : List.of("/_tasks", "/offers/_mapping?local=true")) {
        assertError(client.get(path), 503, "no_quorum_exception");
        assertThat(staleNode.getClient().get(path).status()).isEqualTo(200);
      }
    } finally {
      cluster.getNode(0).resume();
      cluster.getNode(1).resume();
    }
    cluster.awaitGreen();
    assertStatus(client.get("/_tasks"), 401);
  }
}
