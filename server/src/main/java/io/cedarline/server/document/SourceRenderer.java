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
   * May call {@code renderer} twice. {@code timeout} starts again here, because one slow shard may
   * have used it up. It includes the wait for other reads.
   */
  CompletableFuture<RestResponse> renderRead(
      RestRequest request, Duration timeout, Supplier<RestResponse> renderer) {
    long startNanos = System.nanoTime();
    return readExecutor.runFilter(
        _ -> findError(request, Duration.ofNanos(System.nanoTime() - startNanos), timeout),
        renderer);
  }

  /**
   * Like {@link #renderRead}, but the second call fails only with a 5xx: a 4xx would mean that
   * nothing was written. It is a 504, which clients resend, only if all {@code writes} have a key.
   * The wait for other writes does not count, so that it fails no write that was saved.
   */
  CompletableFuture<RestResponse> renderWrite(
      RestRequest request,
      List<WriteItem> writes,
      Duration timeout,
      Supplier<RestResponse> renderer) {
    boolean isRetryable =
        request.findHeader(DocumentParameters.IDEMPOTENCY_KEY_HEADER) != null
            || writes.stream().allMatch(write -> write.idempotencyKey() != null);
    return writeExecutor
        .runFilter(elapsed -> findError(request, elapsed, timeout), renderer)
        .exceptionally(
            failure -> {
              throw new CedarlineException(
                  isRetryable ? ErrorType.OUTCOME_UNKNOWN : ErrorType.NON_RETRYABLE_OUTCOME_UNKNOWN,
                  "the request was executed, but its response failed: "
                      + Futures.unwrap(failure).getMessage(),
                  failure);
            });
  }

  private static @Nullable CedarlineException findError(
      RestRequest request, Duration elapsed, Duration requestTimeout) {
    if (request.isClientGone()) {
      return request.findCancellationError();
    }
    Duration timeout = requestTimeout.compareTo(MIN_TIMEOUT) < 0 ? MIN_TIMEOUT : requestTimeout;
    return elapsed.compareTo(timeout) < 0
        ? null
        : new CedarlineException(
            ErrorType.TIMEOUT,
            "matching the patterns of [_source] or [stored_fields] exceeded the [timeout] of "
                + timeout.toMillis()
                + "ms");
  }
}
