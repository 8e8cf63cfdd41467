package io.cedarline.common.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void delayDoublesUpToTheMaximumUntilReset() {
    Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(50));

    assertThat(Stream.generate(backoff::takeDelay).limit(5).map(Duration::toMillis))
        .containsExactly(10L, 20L, 40L, 50L, 50L);
    backoff.reset();
    assertThat(backoff.takeDelay()).isEqualTo(Duration.ofMillis(10));
  }
}
