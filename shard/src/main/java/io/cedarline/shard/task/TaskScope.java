package io.cedarline.shard.task;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.replication.ReplicatedGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifetime of a replica or of one term of its leadership. Once the scope is closed, its timers
 * do not fire and its futures do not complete, so a chain of steps simply ends. Owned by the
 * replica's event loop.
 */
public final class TaskScope {
  private static final Logger LOG = LoggerFactory.getLogger(TaskScope.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final NodeRuntime runtime;
  private final ReplicatedGroup group;

  /** A timer can be hours away, and keeps the replica and its cached log in memory until then. */
  private final Map<Long, EventLoop.Timer> timers = new HashMap<>();

  private long nextTimerId;
  private boolean closed;

  public TaskScope(NodeRuntime runtime, ReplicatedGroup group) {
    this.runtime = runtime;
    this.group = group;
  }

  public void execute(Runnable task) {
    group.getLoop().execute(guard(task));
  }

  public void schedule(Duration delay, Runnable task) {
    if (closed) {
      return;
    }
    long timerId = nextTimerId++;
    Runnable expiry =
        () -> {
          timers.remove(timerId);
          task.run();
        };
    timers.put(timerId, group.getLoop().schedule(delay, guard(expiry)));
  }

  /** A task that throws may have left the replica inconsistent, so that replica stops. */
  public Runnable guard(Runnable task) {
    return () -> {
      try {
        if (!closed) {
          task.run();
        }
      } catch (CorruptDataException e) {
        group.reportCorruption(e);
      } catch (RuntimeException | StackOverflowError e) {
        runtime.reportDefect("a task of shard [" + group.getShardId() + "] failed", e);
        group.reportCorruption(e);
      }
    };
  }

  /**
   * Calls {@code evaluation}, which must leave the shard's state unchanged if it throws. An
   * unexpected exception becomes a 500, because stopping would only move it to the next leader.
   * Corrupt data passes, because another replica has an intact copy.
   */
  public <T> T callConfined(Supplier<T> evaluation) {
    try {
      return evaluation.get();
    } catch (CedarlineException | CorruptDataException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      String message = "an evaluation on shard [" + group.getShardId() + "] failed";
      runtime.reportDefect(message, e);
      throw new CedarlineException(
          ErrorType.INTERNAL,
          message + " with " + e.getClass().getName() + "; see its leader's log",
          e);
    }
  }

  /** Like {@link #callConfined}, but an error fails the returned future. */
  public <T> CompletableFuture<T> composeConfined(Supplier<CompletableFuture<T>> evaluation) {
    try {
      return callConfined(evaluation);
    } catch (CedarlineException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Returns a future that completes like {@code source}, but on the event loop. */
  public <T> CompletableFuture<T> resume(CompletableFuture<T> source) {
    CompletableFuture<T> resumed = new CompletableFuture<>();
    source.whenComplete((_, _) -> execute(() -> Futures.forward(source, resumed)));
    return resumed;
  }

  /** Runs {@code work} on {@code pool}, and completes on the event loop. */
  public <T> CompletableFuture<T> supplyAsync(WorkerPool pool, Supplier<T> work) {
    return resume(CompletableFuture.supplyAsync(work, runtime.getExecutor(pool)));
  }

  /** Any thread. Completes with the value of {@code step} after its pause. */
  public <T> CompletableFuture<T> awaitPause(ReplicaContext.PacedResult<T> step) {
    if (step.pause().isZero()) {
      return CompletableFuture.completedFuture(step.value());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> schedule(step.pause(), () -> result.complete(step.value())));
    return result;
  }

  /** Runs {@code job} step by step until the scope closes. A failed step is retried. */
  public void start(Job job) {
    execute(() -> runStep(job));
  }

  private void runStep(Job job) {
    composeConfined(job::runStep)
        .whenComplete(
            (delay, failure) -> {
              if (failure != null && Futures.unwrap(failure) instanceof CorruptDataException e) {
                group.reportCorruption(e);
              } else if (failure != null && !closed) {
                LOG.info(
                    "{} of shard [{}] will retry after: {}",
                    job.getClass().getSimpleName(),
                    group.getShardId(),
                    Futures.unwrap(failure).toString());
              }
              schedule(failure == null ? delay : RETRY_DELAY, () -> runStep(job));
            });
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    timers.values().forEach(EventLoop.Timer::cancel);
    timers.clear();
  }
}
