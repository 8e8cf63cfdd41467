package io.cedarline.common.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/** The time since the client of this thread's request was last known to wait for its response. */
public final class RequestAge {
  private static final ScopedValue<Supplier<Duration>> AGE = ScopedValue.newInstance();

  private RequestAge() {}

  /** The age does not extend to asynchronous steps of {@code handler}. */
  public static <T> T callHandler(Supplier<Duration> age, Supplier<T> handler) {
    return ScopedValue.where(AGE, age).call(handler::get);
  }

  /** Returns zero outside {@link #callHandler}. */
  public static Duration getCurrent() {
    return AGE.isBound() ? AGE.get().get() : Duration.ZERO;
  }
}
