package io.cedarline.common.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production runtime: system clocks and daemon threads. */
public final class ThreadedRuntime implements NodeRuntime, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadedRuntime.class);

  /** Only the pages in use take memory. {@link WorkerPool#ANALYSIS} gives the reason. */
  private static final long INDEXING_STACK_BYTES = 64 << 20;

  private static final long EXTRA_THREAD_POLL_MILLIS = 10;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<ThreadCpuClock> CPU_CLOCKS =
      ThreadLocal.withInitial(
          () -> new ThreadCpuClock(System::nanoTime, THREADS::getCurrentThreadCpuTime));

  private static final Clock SYSTEM_CLOCK =
      new Clock() {
        @Override
        public long getNanoTime() {
          return System.nanoTime();
        }

        @Override
        public long getEpochMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long getEpochNanos() {
          Instant now = Instant.now();
          return now.getEpochSecond() * 1_000_000_000 + now.getNano();
        }

        @Override
        public long getCompilationNanos() {
          return TimeUnit.MILLISECONDS.toNanos(
              ManagementFactory.getCompilationMXBean().getTotalCompilationTime());
        }

        @Override
        public long getThreadCpuNanos(Thread thread) {
          return thread.equals(Thread.currentThread())
              ? CPU_CLOCKS.get().getCpuNanos()
              : THREADS.getThreadCpuTime(thread.threadId());
        }
      };

  private final int processorCount;
  private final BiConsumer<String, Throwable> fatalErrorHandler;
  private final NodeCounters counters = new NodeCounters();
  private final FeatureLevel featureLevel;
  private final SecureRandom seedSource = new SecureRandom();
  private final List<ExecutorService> services = new CopyOnWriteArrayList<>();
  private final Map<WorkerPool, Pool> pools = new EnumMap<>(WorkerPool.class);
  private final Map<WorkerPool, Executor> lowPriorityPools = new ConcurrentHashMap<>();
  private final BackgroundPacer backgroundPacer;
  private volatile boolean closed;

  public ThreadedRuntime(int processorCount, BiConsumer<String, Throwable> fatalErrorHandler) {
    this(processorCount, Set.of(), fatalErrorHandler);
  }

  public ThreadedRuntime(
      int processorCount,
      Set<WorkerPool> yieldingPools,
      BiConsumer<String, Throwable> fatalErrorHandler) {
    this(processorCount, yieldingPools, LevelRange.SUPPORTED, fatalErrorHandler);
  }

  /** The threads of {@code yieldingPools} always have a low priority. */
  public ThreadedRuntime(
      int processorCount,
      Set<WorkerPool> yieldingPools,
      LevelRange supportedLevels,
      BiConsumer<String, Throwable> fatalErrorHandler) {
    featureLevel = new FeatureLevel(supportedLevels);
    this.processorCount = processorCount;
    this.fatalErrorHandler = fatalErrorHandler;
    backgroundPacer = new BackgroundPacer(SYSTEM_CLOCK, counters, processorCount);
    for (WorkerPool pool : WorkerPool.values()) {
      // Every core submits and takes searches, so their queue must not have a lock.
      BlockingQueue<Runnable> queue =
          pool == WorkerPool.SEARCH ? new LinkedTransferQueue<>() : new LinkedBlockingQueue<>();
      pools.put(
          pool,
          createPool(pool.name(), computeThreadCount(pool), queue, yieldingPools.contains(pool)));
    }
  }

  private int computeThreadCount(WorkerPool pool) {
    return switch (pool) {
      case LOG -> 2;
      case READ -> Math.max(2, processorCount / 4);
      case INDEXING, ANALYSIS -> Math.max(2, processorCount);
      case PREFETCH -> Math.max(2, processorCount / 2);
      case SEARCH -> processorCount;
      case CACHE -> Math.max(1, processorCount / 4);
      case STORE, BACKGROUND -> Math.max(4, processorCount / 4);
    };
  }

  private static ThreadFactory createThreadFactory(String name) {
    long stackBytes = name.startsWith(WorkerPool.INDEXING.name()) ? INDEXING_STACK_BYTES : 0;
    return Thread.ofPlatform().daemon().stackSize(stackBytes).name(name + "-", 0).factory();
  }

  private Pool createPool(
      String name, int threadCount, BlockingQueue<Runnable> queue, boolean hasLowPriority) {
    ThreadFactory threads = createThreadFactory(name);
    ThreadPoolExecutor service =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            queue,
            hasLowPriority ? ThreadPriority.withLowPriority(threads) : threads,
            new ThreadPoolExecutor.DiscardPolicy());
    if (!hasLowPriority) {
      // A thread that starts on demand inherits the priority of the submitter.
      service.prestartAllCoreThreads();
    }
    services.add(service);
    return new Pool(name, service);
  }

  private void runGuarded(String executorName, Runnable task) {
    if (closed) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      reportFatalError("a task failed on executor [" + executorName + "]", failure);
    }
  }

  @Override
  public Clock getClock() {
    return SYSTEM_CLOCK;
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(seedSource.nextLong()).split();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new ThreadEventLoop(name);
  }

  @Override
  public Executor getExecutor(WorkerPool pool) {
    return Objects.requireNonNull(pools.get(pool));
  }

  @Override
  public Executor getLowPriorityExecutor(WorkerPool pool) {
    return lowPriorityPools.computeIfAbsent(pool, this::createLowPriorityPool);
  }

  @Override
  public void addThreadUntil(WorkerPool pool, CompletableFuture<?> completion) {
    Objects.requireNonNull(pools.get(pool)).addThreadUntil(completion);
  }

  private Executor createLowPriorityPool(WorkerPool pool) {
    return createPool(
        pool.name() + "-low", computeThreadCount(pool), new LinkedBlockingQueue<>(), true);
  }

  @Override
  public BackgroundPacer getBackgroundPacer() {
    return backgroundPacer;
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public NodeCounters getCounters() {
    return counters;
  }

  @Override
  public int getProcessorCount() {
    return processorCount;
  }

  @Override
  public void reportFatalError(String message, Throwable cause) {
    if (!closed) {
      fatalErrorHandler.accept(message, cause);
    }
  }

  @Override
  public void reportDefect(String message, Throwable cause) {
    LOG.error(message, cause);
  }

  /** Drops queued tasks and waits for running ones, without interrupting their file I/O. */
  @Override
  public void close() {
    closed = true;
    services.forEach(ExecutorService::shutdown);
    try {
      for (Pool pool : pools.values()) {
        if (!pool.awaitExtraThreads()) {
          throw new IllegalStateException("an extra thread still runs after " + SHUTDOWN_TIMEOUT);
        }
      }
      for (ExecutorService service : services) {
        if (!service.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
          throw new IllegalStateException("a task still runs after " + SHUTDOWN_TIMEOUT);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Pool implements Executor {
    private final String name;
    private final ThreadPoolExecutor service;
    private final Semaphore extraThreadPermits;

    Pool(String name, ThreadPoolExecutor service) {
      this.name = name;
      this.service = service;
      extraThreadPermits = new Semaphore(service.getCorePoolSize());
    }

    @Override
    public void execute(Runnable task) {
      service.execute(() -> runGuarded(name, task));
    }

    /**
     * Resizing the service would let a submitter start the thread, with the submitter's priority.
     */
    void addThreadUntil(CompletableFuture<?> completion) {
      if (extraThreadPermits.tryAcquire()) {
        service.getThreadFactory().newThread(() -> runTasksUntil(completion)).start();
      }
    }

    private void runTasksUntil(CompletableFuture<?> completion) {
      try {
        while (!completion.isDone() && !closed) {
          Runnable task = service.getQueue().poll(EXTRA_THREAD_POLL_MILLIS, TimeUnit.MILLISECONDS);
          if (task != null) {
            task.run();
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        extraThreadPermits.release();
      }
    }

    boolean awaitExtraThreads() throws InterruptedException {
      int count = service.getCorePoolSize();
      boolean haveEnded =
          extraThreadPermits.tryAcquire(count, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      extraThreadPermits.release(haveEnded ? count : 0);
      return haveEnded;
    }
  }

  /** The thread keeps its own timers, so that an expiry costs one wake-up. */
  private final class ThreadEventLoop implements EventLoop {
    private final String name;
    private final ScheduledThreadPoolExecutor thread;

    ThreadEventLoop(String name) {
      this.name = name;
      thread =
          new ScheduledThreadPoolExecutor(
              1, createThreadFactory(name), new ThreadPoolExecutor.DiscardPolicy());
      thread.setRemoveOnCancelPolicy(true);
      thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
      services.add(thread);
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(() -> runGuarded(name, task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      Future<?> future =
          thread.schedule(() -> runGuarded(name, task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    }
  }
}
