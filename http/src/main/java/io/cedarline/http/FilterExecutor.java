package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Cancellation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a client's field patterns to a response, at an unknown cost. A filter that is too slow
 * for an HTTP thread starts again on a virtual thread. A few such filters at a time share the
 * processors in time slices, and the others wait in order. Thread-safe.
 */
public final class FilterExecutor {
  private static final Duration HTTP_THREAD_TIMEOUT = Duration.ofMillis(20);
  private static final Duration TIME_SLICE = Duration.ofMillis(5);

  /** A filter in progress holds its compiled patterns and its output outside the request memory. */
  private static final int MAX_FILTERS_PER_PROCESSOR = 4;

  private static final ThreadFactory THREADS = Thread.ofVirtual().name("filter-", 0).factory();

  /** Decides whether a filter must stop. */
  @FunctionalInterface
  public interface ErrorFinder {
    /** {@code elapsed} counts from the admission, and includes the slices of other filters. */
    @Nullable CedarlineException findError(Duration elapsed);
  }

  /** The second call of one filter. */
  private final class SlicedCall {
    private long sliceStartNanos;

    RestResponse callFilter(ErrorFinder errorFinder, Supplier<RestResponse> filter) {
      admissions.acquireUninterruptibly();
      long startNanos = System.nanoTime();
      startSlice();
      try {
        return Cancellation.callCancellable(
            () -> {
              yieldAfterSlice();
              return errorFinder.findError(computeElapsed(startNanos));
            },
            filter);
      } finally {
        processors.release();
        admissions.release();
      }
    }

    private void startSlice() {
      processors.acquireUninterruptibly();
      sliceStartNanos = System.nanoTime();
    }

    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not preempted.
    private void yieldAfterSlice() {
      if (computeElapsed(sliceStartNanos).compareTo(TIME_SLICE) >= 0) {
        processors.release();
        // Other virtual threads, such as those of sinks, need the carrier too.
        Thread.yield();
        startSlice();
      }
    }
  }

  private final Semaphore admissions;
  private final Semaphore processors;

  public FilterExecutor(int processorCount) {
    admissions = new Semaphore(MAX_FILTERS_PER_PROCESSOR * processorCount, true);
    processors = new Semaphore(processorCount, true);
  }

  /** May call {@code filter} twice. {@code errorFinder} applies to the second call. */
  public CompletableFuture<RestResponse> runFilter(
      ErrorFinder errorFinder, Supplier<RestResponse> filter) {
    long startNanos = System.nanoTime();
    try {
      return Cancellation.callCancellable(
              () ->
                  computeElapsed(startNanos).compareTo(HTTP_THREAD_TIMEOUT) < 0
                      ? null
                      : new CedarlineException(ErrorType.TIMEOUT, "too slow for an HTTP thread"),
              filter)
          .toFuture();
    } catch (CedarlineException e) {
      if (!e.getType().equals(ErrorType.TIMEOUT)) {
        throw e;
      }
    }
    return CompletableFuture.supplyAsync(
        () -> new SlicedCall().callFilter(errorFinder, filter),
        task -> THREADS.newThread(task).start());
  }

  private static Duration computeElapsed(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
