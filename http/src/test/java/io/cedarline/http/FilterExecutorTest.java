package io.cedarline.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.Cancellation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterExecutorTest {
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicInteger maxRunningCount = new AtomicInteger();
  private volatile boolean isReleased;

  private RestResponse filterUntilReleased() {
    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
    try {
      while (!isReleased) {
        Cancellation.throwIfCancelled();
      }
      return RestResponse.ofText(200, "");
    } finally {
      runningCount.decrementAndGet();
    }
  }

  @Test
  void onlyAFewFiltersHoldTheirMemoryAtOnce() {
    FilterExecutor executor = new FilterExecutor(1);

    CompletableFuture<?>[] responses =
        IntStream.range(0, 40)
            .mapToObj(_ -> executor.runFilter(_ -> null, this::filterUntilReleased))
            .toArray(CompletableFuture<?>[]::new);
    isReleased = true;

    assertThat(CompletableFuture.allOf(responses)).succeedsWithin(Duration.ofMinutes(1));
    // One more is the first call, on the test's thread.
    assertThat(maxRunningCount).hasValueLessThanOrEqualTo(5);
  }
}
