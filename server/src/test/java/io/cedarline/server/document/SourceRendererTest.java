package io.cedarline.server.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.Cancellation;
import io.cedarline.common.security.Role;
import io.cedarline.http.CredentialVerifier;
import io.cedarline.http.HttpServer;
import io.cedarline.http.HttpServerConfig;
import io.cedarline.http.Method;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.http.SelfClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SourceRendererTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static RestResponse renderSlowly(Duration duration) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      Cancellation.throwIfCancelled();
    }
    return RestResponse.ofText(200, "");
  }

  @Test
  void filteredWriteDoesNotWaitForFilteredReads() throws IOException {
    SourceRenderer renderer = new SourceRenderer(1);
    CompletableFuture<RestResponse> writeResponse = new CompletableFuture<>();
    Router router = new Router();
    router.add(
        Route.of(Role.READ, Method.GET)
            .at("/render")
            .handledBy(
                request -> {
                  CompletableFuture<RestResponse> readResponse =
                      renderer.renderRead(
                          request,
                          TIMEOUT,
                          () -> {
                            while (!writeResponse.isDone()) {
                              Cancellation.throwIfCancelled();
                            }
                            return writeResponse.join();
                          });
                  return renderer
                      .renderWrite(
                          request, List.of(), TIMEOUT, () -> renderSlowly(Duration.ofMillis(100)))
                      .thenApply(writeResponse::complete)
                      .thenCompose(_ -> readResponse);
                }));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    try (HttpServer server =
            new HttpServer(
                HttpServerConfig.of(address, null, false, 1),
                new Router(),
                CredentialVerifier.EMPTY);
        SelfClient client = server.connectSelf(router)) {
      assertThat(
              client.sendRequest(
                  new SelfClient.Request(Method.GET, "/render", Map.of(), new byte[0])))
          .succeedsWithin(TIMEOUT.dividedBy(3));
      assertThat(writeResponse).isCompleted();
    }
  }
}
