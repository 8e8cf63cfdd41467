package io.cedarline.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchQueueTest {
  @Test
  void lateQueueShedsNewSearchesButFinishesStartedOnes() {
    SimulatedScheduler scheduler = new SimulatedScheduler(1);
    List<Runnable> tasks = new ArrayList<>();
    SearchQueue queue =
        new SearchQueue(tasks::add, new SimulatedRuntime(scheduler, "n0").getClock());
    CompletableFuture<String> waiting = queue.submitQuery(() -> "waiting");
    scheduler.runFor(Duration.ofMillis(1100));

    assertThat(queue.submitQuery(() -> "shed").exceptionNow()).hasMessageContaining("has waited");
    CompletableFuture<String> fetch = queue.submitContinuation(() -> "fetch");
    tasks.forEach(Runnable::run);

    assertThat(waiting).isCompletedWithValue("waiting");
    assertThat(fetch).isCompletedWithValue("fetch");
    assertThat(queue.submitQuery(() -> "admitted")).isNotDone();
  }
}
