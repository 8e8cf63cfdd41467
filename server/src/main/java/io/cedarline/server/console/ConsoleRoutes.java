package io.cedarline.server.console;

import io.cedarline.cluster.feed.RecentEvents;
import io.cedarline.common.security.Role;
import io.cedarline.http.Method;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves the console's static files, and the sample of events that it shows. Thread-safe. */
public final class ConsoleRoutes {
  private static final int EVENT_COUNT = 50;

  /** Trusted Types also makes the browser refuse every API that parses text as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final List<String> SCRIPTS =
      List.of(
          "api",
          "chart",
          "consumers",
          "dom",
          "events",
          "main",
          "requests",
          "search",
          "shards",
          "tasks");

  private final RecentEvents events;

  public ConsoleRoutes(RecentEvents events) {
    this.events = events;
  }

  public void register(Router router) {
    addFile(router, "/_console", "index.html", "text/html");
    addFile(router, "/_console/style.css", "style.css", "text/css");
    addFile(router, "/_console/icon.svg", "icon.svg", "image/svg+xml");
    for (String script : SCRIPTS) {
      addFile(router, "/_console/" + script + ".js", script + ".js", "text/javascript");
    }
    // Events show earlier versions and deleted documents, which the role [read] does not cover.
    router.add(
        Route.of(Role.ADMIN, Method.GET)
            .at("/{index}/_recent_events")
            .handledBy(this::sampleEvents));
  }

  private static void addFile(Router router, String path, String fileName, String mediaType) {
    RestResponse response =
        RestResponse.ofBytes(200, mediaType + "; charset=UTF-8", readResource(fileName))
            .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
            .withHeader("cross-origin-opener-policy", "same-origin")
            .withHeader("cache-control", "no-cache");
    router.add(Route.ofPublicContent().at(path).handledBy(_ -> response.toFuture()));
  }

  private static byte[] readResource(String fileName) {
    try (InputStream input = ConsoleRoutes.class.getResourceAsStream(fileName)) {
      return Objects.requireNonNull(input, fileName).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<RestResponse> sampleEvents(RestRequest request) {
    return events
        .sampleIndex(request.getPathParameter("index"), EVENT_COUNT)
        .thenApplyAsync(sample -> RestResponse.ofJson(200, sample), request.getExecutor());
  }
}
