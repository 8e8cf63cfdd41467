package io.cedarline.http;

import java.util.concurrent.CompletableFuture;

/**
 * Serves one route. It runs on an I/O thread, or on a worker thread if the body is large, and must
 * not block. A {@code CedarlineException}, thrown or in the future, becomes an error response; any
 * other failure is logged and becomes a 500.
 */
@FunctionalInterface
public interface RestHandler {
  CompletableFuture<RestResponse> handle(RestRequest request);
}
