package io.cedarline.common.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks one at a time, in submission order, on a shared pool. Thread-safe. */
public final class SerialExecutor implements Executor {
  private final Executor pool;

  /** Guarded by {@code this}. The head is running or about to run. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  public SerialExecutor(Executor pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (tasks.size() > 1) {
        return;
      }
    }
    pool.execute(() -> runTask(task));
  }

  private void runTask(Runnable task) {
    task.run();
    Runnable next;
    synchronized (this) {
      tasks.remove();
      next = tasks.peek();
    }
    if (next != null) {
      pool.execute(() -> runTask(next));
    }
  }
}
