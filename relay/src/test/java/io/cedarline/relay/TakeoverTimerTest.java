package io.cedarline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.Test;

class TakeoverTimerTest {
  private final TakeoverTimer timer = new TakeoverTimer();
  private long nowNanos;

  /** Returns at most an hour. */
  private int measureWaitSeconds(TransactionState state) {
    timer.recordFencing(nowNanos);
    int seconds = 0;
    for (; seconds < 3600 && timer.continueWaiting(state, nowNanos); seconds++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
    }
    return seconds;
  }

  @Test
  void waitsForAsLongAsTheSuccessorHasAnOpenTransaction() {
    assertThat(measureWaitSeconds(TransactionState.ONGOING)).isEqualTo(3600);
    assertThat(measureWaitSeconds(TransactionState.COMPLETE_ABORT)).isZero();
  }

  @Test
  void theTimeoutDoublesUntilFencingHasStopped() {
    assertThat(measureWaitSeconds(TransactionState.EMPTY)).isEqualTo(30);
    assertThat(measureWaitSeconds(TransactionState.EMPTY)).isEqualTo(60);
    assertThat(measureWaitSeconds(TransactionState.UNKNOWN)).isEqualTo(120);
    nowNanos += TimeUnit.HOURS.toNanos(1);
    assertThat(measureWaitSeconds(TransactionState.EMPTY)).isEqualTo(30);
  }
}
