package io.cedarline.tools.traffic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cedarline.client.http.ApiResponse;
import io.cedarline.client.http.ConnectionSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Spreads requests over nodes in turn, and avoids a node for a while after it gave no response. It
 * opens one connection for each concurrent request. One event loop owns it and completes its
 * futures.
 */
final class LoopClient {
  private static final long AVOIDANCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_IDLE_CONNECTION_COUNT = 1024;
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  private static final class Node {
    final URI url;
    final Deque<Connection> idleConnections = new ArrayDeque<>();
    long avoidedUntilNanos = System.nanoTime();

    Node(URI url) {
      this.url = url;
    }

    boolean usesTls() {
      return url.getScheme().equals("https");
    }

    int getPort() {
      int defaultPort = usesTls() ? HTTPS_PORT : HTTP_PORT;
      return url.getPort() < 0 ? defaultPort : url.getPort();
    }
  }

  private final EventLoop loop;
  private final List<Node> nodes;
  private final ConnectionSettings settings;
  private final Predicate<URI> isExcluded;
  private int nodeIndex;

  LoopClient(
      EventLoop loop, List<URI> urls, ConnectionSettings settings, Predicate<URI> isExcluded) {
    this.isExcluded = isExcluded;
    this.loop = loop;
    this.settings = settings;
    nodes = urls.stream().map(Node::new).toList();
  }

  EventLoop getLoop() {
    return loop;
  }

  /**
   * The attempts of one request. During an election every node can be late, and so be avoided. A
   * request therefore tries each node before it returns to one that gave it no response.
   */
  final class Attempts {
    private final List<Node> silentNodes = new ArrayList<>();

    /** Makes one attempt. {@code timeout} applies to connecting, and then to the response. */
    CompletableFuture<ApiResponse> send(Request request, Duration timeout) {
      if (silentNodes.size() == nodes.size()) {
        silentNodes.removeFirst();
      }
      Node node = selectNode(silentNodes);
      return acquireConnection(node, timeout)
          .thenCompose(connection -> sendOnConnection(node, connection, request, timeout))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  node.avoidedUntilNanos = System.nanoTime() + AVOIDANCE_NANOS;
                  silentNodes.add(node);
                }
              });
    }
  }

  Attempts createAttempts() {
    return new Attempts();
  }

  CompletableFuture<Void> createTimer(Duration delay) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    loop.schedule(() -> timer.complete(null), delay.toNanos(), NANOSECONDS);
    return timer;
  }

  /** If every candidate is avoided, returns the one whose last failure is the oldest. */
  private Node selectNode(List<Node> triedNodes) {
    long nowNanos = System.nanoTime();
    for (int i = 0; i < nodes.size(); i++) {
      nodeIndex = (nodeIndex + 1) % nodes.size();
      Node node = nodes.get(nodeIndex);
      if (nowNanos - node.avoidedUntilNanos >= 0
          && !triedNodes.contains(node)
          && !isExcluded.test(node.url)) {
        return node;
      }
    }
    return nodes.stream()
        .filter(node -> !triedNodes.contains(node))
        .min(Comparator.comparingLong(node -> node.avoidedUntilNanos - nowNanos))
        .orElseThrow();
  }

  private CompletableFuture<Connection> acquireConnection(Node node, Duration timeout) {
    while (!node.idleConnections.isEmpty()) {
      Connection connection = node.idleConnections.pop();
      if (connection.isOpen()) {
        return CompletableFuture.completedFuture(connection);
      }
    }
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
            .handler(new ChannelInboundHandlerAdapter())
            .connect(node.url.getHost(), node.getPort());
    CompletableFuture<Connection> connected = new CompletableFuture<>();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            connected.complete(createConnection(node, attempt.channel()));
          } else {
            connected.completeExceptionally(attempt.cause());
          }
        });
    return connected;
  }

  private Connection createConnection(Node node, Channel channel) {
    if (node.usesTls()) {
      SSLEngine engine =
          settings.httpClient().sslContext().createSSLEngine(node.url.getHost(), node.getPort());
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addFirst(new SslHandler(engine));
    }
    return new Connection(channel, node.url.getAuthority(), settings.credentials());
  }

  private CompletableFuture<ApiResponse> sendOnConnection(
      Node node, Connection connection, Request request, Duration timeout) {
    Future<?> timer =
        loop.schedule(
            () ->
                connection.abort(
                    new IOException(
                        node.url + " did not respond in " + timeout.toMillis() + " ms")),
            timeout.toNanos(),
            NANOSECONDS);
    return connection
        .send(request)
        .whenComplete(
            (_, failure) -> {
              timer.cancel(false);
              if (failure == null) {
                releaseConnection(node, connection);
              }
            });
  }

  /** Each node that stalls collects most requests in flight, and would keep their connections. */
  private void releaseConnection(Node node, Connection connection) {
    if (node.idleConnections.size() < Math.ceilDiv(MAX_IDLE_CONNECTION_COUNT, nodes.size())) {
      node.idleConnections.push(connection);
    } else {
      connection.abort(new IOException("too many idle connections to " + node.url));
    }
  }
}
