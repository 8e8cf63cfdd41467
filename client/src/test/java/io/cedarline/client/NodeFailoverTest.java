package io.cedarline.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.client.ScriptedNode.Response;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.Retries;
import io.cedarline.client.http.RetryPolicy;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeFailoverTest {
  private static final Response OK = new Response(200, "{}");

  private final List<Closeable> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  /** The socket accepts nothing. With a full backlog it drops SYNs, like an unreachable host. */
  private URI openSilentSocket(int queuedConnectionCount) throws IOException {
    ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    sockets.add(server);
    for (int i = 0; i < queuedConnectionCount; i++) {
      SocketChannel channel = SocketChannel.open();
      sockets.add(channel);
      channel.configureBlocking(false);
      channel.connect(server.getLocalSocketAddress());
    }
    return URI.create("http://127.0.0.1:" + server.getLocalPort());
  }

  @Test
  void concurrentFailuresOfOneNodeAdvanceOnce() throws IOException {
    try (ScriptedNode isolated = new ScriptedNode(new Response(503, "{}"));
        ScriptedNode healthy = new ScriptedNode(OK)) {
      ApiClient client = new ApiClient(List.of(isolated.getUrl(), healthy.getUrl()));
      RetryPolicy policy = RetryPolicy.withTimeout(Duration.ofMinutes(1));
      for (Retries retries : List.of(new Retries(client, policy), new Retries(client, policy))) {
        assertThat(retries.awaitRetry("503")).isTrue();
      }
      assertThat(client.get("/").status()).isEqualTo(200);
    }
  }

  @Test
  void leavesAFrozenFirstNode() throws IOException {
    try (ScriptedNode healthy = new ScriptedNode(OK)) {
      ApiClient client = new ApiClient(List.of(openSilentSocket(0), healthy.getUrl()));
      client.selectResponsiveNode();
      assertThat(client.get("/").status()).isEqualTo(200);
    }
  }

  @Test
  void nodeAfterADeadFirstNodeIsSelectedWithoutARace() throws IOException {
    try (ScriptedNode healthy = new ScriptedNode(OK);
        ScriptedNode failing = new ScriptedNode(ScriptedNode.DISCONNECT)) {
      URI deadUrl = openSilentSocket(0);
      closeSockets();
      ApiClient client = new ApiClient(List.of(deadUrl, healthy.getUrl(), failing.getUrl()));
      client.selectResponsiveNode();

      assertThat(client.get("/").status()).isEqualTo(200);
      assertThat(failing.bodies).isEmpty();
    }
  }

  @Test
  @Timeout(60)
  void unreachableNodesCostOneConnectTimeout() throws IOException {
    List<URI> urls = new ArrayList<>();
    for (int i = 0; i < 32; i++) {
      urls.add(openSilentSocket(3));
    }
    try (ScriptedNode healthy = new ScriptedNode(OK)) {
      urls.add(healthy.getUrl());
      assertThat(new ApiClient(urls).send("POST", "/", "body").status()).isEqualTo(200);
      assertThat(healthy.bodies).containsOnlyOnce("body");
    }
  }
}
