package io.cedarline.acceptance.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP proxy for a cluster, which passes some requests to a handler instead. */
final class FaultProxy implements AutoCloseable {
  private final HttpServer server;

  /** Of the requests to {@code endpoint}, {@code handler} gets all after {@code forwardedCount}. */
  FaultProxy(TestCluster cluster, String endpoint, int forwardedCount, HttpHandler handler)
      throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith(endpoint)
              && requestCount.incrementAndGet() > forwardedCount) {
            handler.handle(exchange);
          } else {
            forwardExchange(cluster, exchange);
          }
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  static void forwardExchange(TestCluster cluster, HttpExchange exchange) throws IOException {
    ApiResponse response = forwardRequest(cluster, exchange);
    exchange.sendResponseHeaders(response.status(), response.body().length);
    exchange.getResponseBody().write(response.body());
    exchange.close();
  }

  static ApiResponse forwardRequest(TestCluster cluster, HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    return cluster
        .getClient()
        .send(exchange.getRequestMethod(), exchange.getRequestURI().toString(), body, Map.of());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
