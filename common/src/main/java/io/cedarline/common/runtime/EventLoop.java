package io.cedarline.common.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order. Any thread may submit. Tasks must not wait for the
 * network or for fsync. A task that throws is a fatal error of the node.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, unless it has already started. */
    void cancel();
  }

  Timer schedule(Duration delay, Runnable task);
}
