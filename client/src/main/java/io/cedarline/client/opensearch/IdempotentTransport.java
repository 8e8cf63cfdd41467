package io.cedarline.client.opensearch;

import io.cedarline.client.IdempotencyKeys;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.opensearch.client.json.JsonpMapper;
import org.opensearch.client.opensearch._types.ErrorCause;
import org.opensearch.client.opensearch._types.ErrorResponse;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch.core.BulkResponse;
import org.opensearch.client.opensearch.core.bulk.BulkResponseItem;
import org.opensearch.client.transport.Endpoint;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.TransportOptions;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Options;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Transport;
import org.opensearch.client.transport.httpclient5.HttpAsyncResponseConsumerFactory;
import org.opensearch.client.transport.httpclient5.ResponseException;

/**
 * Gives each request without an {@code Idempotency-Key} its own dated key, which {@code delegate}
 * keeps when it resends the request. Thread-safe.
 */
public record IdempotentTransport(ApacheHttpClient5Transport delegate)
    implements OpenSearchTransport {
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final ErrorCause OUTCOME_UNKNOWN =
      ErrorCause.of(
          error ->
              error
                  .type("outcome_unknown_exception")
                  .reason("a resend got status 429, but an earlier attempt may have been applied"));

  @Override
  public <Q, R, E> R performRequest(
      Q request, Endpoint<Q, R, E> endpoint, @Nullable TransportOptions options)
      throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    try {
      R response =
          delegate.performRequest(
              request, endpoint, prepareOptions(options, endpoint.headers(request), attemptCount));
      return markUnknownOutcomes(response, attemptCount.get());
    } catch (IOException | OpenSearchException e) {
      checkRejectedResend(e, attemptCount.get());
      throw e;
    }
  }

  @Override
  public <Q, R, E> CompletableFuture<R> performRequestAsync(
      Q request, Endpoint<Q, R, E> endpoint, @Nullable TransportOptions options) {
    AtomicInteger attemptCount = new AtomicInteger();
    return delegate
        .performRequestAsync(
            request, endpoint, prepareOptions(options, endpoint.headers(request), attemptCount))
        .thenApply(response -> markUnknownOutcomes(response, attemptCount.get()))
        .exceptionallyCompose(
            failure -> {
              checkRejectedResend(failure, attemptCount.get());
              return CompletableFuture.failedFuture(failure);
            });
  }

  private boolean mayBeResent(int attemptCount) {
    return attemptCount > 1 || TransportInternals.mayRetryAutomatically(delegate);
  }

  /** Throws a 504 in place of the 429 for a whole resent request. */
  private void checkRejectedResend(Throwable failure, int attemptCount) {
    boolean isRejected =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(
                cause ->
                    (cause instanceof ResponseException raw && raw.status() == 429)
                        || (cause instanceof OpenSearchException parsed && parsed.status() == 429));
    if (isRejected && mayBeResent(attemptCount)) {
      throw new OpenSearchException(
          ErrorResponse.of(response -> response.status(504).error(OUTCOME_UNKNOWN)));
    }
  }

  private TransportOptions prepareOptions(
      @Nullable TransportOptions requestOptions,
      Map<String, String> requestHeaders,
      AtomicInteger attemptCount) {
    ApacheHttpClient5Options options =
        convertOptions(Objects.requireNonNullElse(requestOptions, options()));
    ApacheHttpClient5Options.Builder builder = options.toBuilder();
    if (findKey(options.headers()).isEmpty()) {
      // The delegate sends its default headers, but not those of a generic request.
      Optional<String> requestKey = findKey(requestHeaders.entrySet());
      if (requestKey.isPresent()
          || findKey(TransportInternals.listDefaultHeaders(delegate)).isEmpty()) {
        builder.addHeader(KEY_HEADER, requestKey.orElseGet(IdempotencyKeys::generateKey));
      }
    }
    // The delegate creates one response consumer for each attempt.
    HttpAsyncResponseConsumerFactory factory = options.getHttpAsyncResponseConsumerFactory();
    builder.setHttpAsyncResponseConsumerFactory(
        () -> {
          attemptCount.incrementAndGet();
          return factory.createHttpAsyncResponseConsumer();
        });
    return builder.build();
  }

  private static Optional<String> findKey(Collection<Map.Entry<String, String>> headers) {
    return headers.stream()
        .filter(header -> KEY_HEADER.equalsIgnoreCase(header.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static ApacheHttpClient5Options convertOptions(TransportOptions options) {
    if (options instanceof ApacheHttpClient5Options converted) {
      return converted;
    }
    ApacheHttpClient5Options.Builder builder = ApacheHttpClient5Options.DEFAULT.toBuilder();
    options.headers().forEach(header -> builder.addHeader(header.getKey(), header.getValue()));
    options.queryParameters().forEach(builder::setParameter);
    builder.onWarnings(options.onWarnings());
    return builder.build();
  }

  /**
   * {@code BulkIngester} sends an item with status 429 again in a new request, under a new key.
   * That could write twice if an earlier attempt was applied.
   */
  @SuppressWarnings("unchecked")
  private <R> R markUnknownOutcomes(R response, int attemptCount) {
    if (!(response instanceof BulkResponse bulk) || !bulk.errors() || !mayBeResent(attemptCount)) {
      return response;
    }
    return (R)
        new BulkResponse.Builder()
            .errors(true)
            .took(bulk.took())
            .items(bulk.items().stream().map(IdempotentTransport::markUnknownOutcome).toList())
            .build();
  }

  private static BulkResponseItem markUnknownOutcome(BulkResponseItem item) {
    if (item.status() != 429) {
      return item;
    }
    return new BulkResponseItem.Builder()
        .operationType(item.operationType())
        .index(item.index())
        .id(item.id())
        .status(504)
        .error(OUTCOME_UNKNOWN)
        .build();
  }

  @Override
  public JsonpMapper jsonpMapper() {
    return delegate.jsonpMapper();
  }

  @Override
  public TransportOptions options() {
    return delegate.options();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
