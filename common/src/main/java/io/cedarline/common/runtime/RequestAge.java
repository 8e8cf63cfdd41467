package io.cedarline.common.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/** The time since the client of this thread's request was last known to wait for its response. */
public final class RequestAge {
  private static final ScopedValue<Supplier<Duration>> AGE = ScopedValue.newInstance();

  private RequestAge() {}

  /**
   * The age does not extend to asynchronous steps, so {@code handler} must begin its metadata
   * change before it returns, or use {@link #bindCurrent}.
   */
  public static <T> T callHandler(Supplier<Duration> age, Supplier<T> handler) {
    return ScopedValue.where(AGE, age).call(handler::get);
  }

  /** Calls {@code retry} with the age of the attempt that began at {@code attemptNanos}. */
  public static <T> T callRetry(Clock clock, long attemptNanos, Supplier<T> retry) {
    return callHandler(() -> Duration.ofNanos(clock.getNanoTime() - attemptNanos), retry);
  }

  /** Returns {@code step} bound to the current request, for a call on any thread. */
  public static <T> Supplier<T> bindCurrent(Supplier<T> step) {
    Supplier<Duration> age = AGE.get();
    return () -> callHandler(age, step);
  }

  /** Returns zero outside {@link #callHandler}. */
  public static Duration getCurrent() {
    return AGE.isBound() ? AGE.get().get() : Duration.ZERO;
  }
}
