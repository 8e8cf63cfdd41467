package io.cedarline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseBatchTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ResponseBatch batch = new ResponseBatch(channel.eventLoop());
  private final List<Integer> written = new ArrayList<>();

  @BeforeEach
  void addThreeRequests() {
    channel.freezeTime();
    IntStream.range(0, 3).forEach(_ -> batch.addRequest());
  }

  private void completeRequest(int id) {
    batch.execute(() -> written.add(id));
    channel.runPendingTasks();
  }

  @Test
  void responsesLeaveTogetherWithTheLast() {
    completeRequest(0);
    batch.seal();
    completeRequest(1);
    assertThat(written).isEmpty();
    completeRequest(2);
    assertThat(written).containsExactly(0, 1, 2);
  }

  @Test
  void responsesThatAreReadyAtOnceNeedNoTimer() {
    IntStream.range(0, 3).forEach(this::completeRequest);
    batch.seal();
    channel.runPendingTasks();
    assertThat(written).hasSize(3);
  }

  @Test
  void waitInAQueueDoesNotDivideTheBatch() {
    batch.seal();
    for (int id = 0; id < 3; id++) {
      channel.advanceTimeBy(ResponseBatch.INITIAL_DELAY_NANOS * 2 / 5, TimeUnit.NANOSECONDS);
      channel.runPendingTasks();
      assertThat(written).isEmpty();
      completeRequest(id);
    }
    assertThat(written).hasSize(3);
  }

  @Test
  void slowRequestHoldsUpTheOthersOnlyUntilTheTimer() {
    batch.seal();
    for (int id = 0; id < 2; id++) {
      completeRequest(id);
      channel.advanceTimeBy(2 * ResponseBatch.INITIAL_DELAY_NANOS, TimeUnit.NANOSECONDS);
      channel.runPendingTasks();
      assertThat(written).hasSize(id + 1);
    }
    completeRequest(2);
    assertThat(written).hasSize(3);
  }
}
