package io.cedarline.server.document;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Futures;
import io.cedarline.http.FilterExecutor;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.writecoordination.WriteItem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Renders responses that apply a client's field patterns to sources. Thread-safe. */
public final class SourceRenderer {
  /** A request's {@code timeout} may be 0, which means not to wait for a shard. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  private final FilterExecutor readExecutor;

  /** Separate, so that slow reads cannot delay the acknowledgement of a write. */
  private final FilterExecutor writeExecutor;

  public SourceRenderer(int processorCount) {
    readExecutor = new FilterExecutor(processorCount);
    writeExecutor = new FilterExecutor(processorCount);
  }

  /**
   * May call {@code renderer} twice. {@code timeout} starts with the second call, because one slow
   * shard may have used it up.
   */
  CompletableFuture<RestResponse> renderRead(
      RestRequest request, Duration timeout, Supplier<RestResponse> renderer) {
    return renderResponse(request, timeout, renderer, readExecutor);
  }

  private static CompletableFuture<RestResponse> renderResponse(
      RestRequest request,
      Duration timeout,
      Supplier<RestResponse> renderer,
      FilterExecutor executor) {
    Duration effectiveTimeout = timeout.compareTo(MIN_TIMEOUT) < 0 ? MIN_TIMEOUT : timeout;
    return executor.runFilter(
        elapsed ->
            request.isClientGone()
                ? request.findCancellationError()
                : findTimeoutError(elapsed, effectiveTimeout),
        renderer);
  }

  /**
   * Like {@link #renderRead}, but the second call fails only with a 5xx: a 4xx would mean that
   * nothing was written. It is a 504, which clients resend, only if all {@code writes} have a key.
   */
  CompletableFuture<RestResponse> renderWrite(
      RestRequest request,
      List<WriteItem> writes,
      Duration timeout,
      Supplier<RestResponse> renderer) {
    boolean isRetryable =
        request.findHeader(DocumentParameters.IDEMPOTENCY_KEY_HEADER) != null
            || writes.stream().allMatch(write -> write.idempotencyKey() != null);
    return renderResponse(request, timeout, renderer, writeExecutor)
        .exceptionally(
            failure -> {
              throw new CedarlineException(
                  isRetryable ? ErrorType.OUTCOME_UNKNOWN : ErrorType.NON_RETRYABLE_OUTCOME_UNKNOWN,
                  "the request was executed, but its response failed: "
                      + Futures.unwrap(failure).getMessage(),
                  failure);
            });
  }

  private static @Nullable CedarlineException findTimeoutError(Duration elapsed, Duration timeout) {
    return elapsed.compareTo(timeout) < 0
        ? null
        : new CedarlineException(
            ErrorType.TIMEOUT,
            "matching the patterns of [_source] or [stored_fields] exceeded the [timeout] of "
                + timeout.toMillis()
                + "ms");
  }
}
