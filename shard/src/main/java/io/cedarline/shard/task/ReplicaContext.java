package io.cedarline.shard.task;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.shard.ShardOptions;
import io.cedarline.shard.state.ShardState;
import io.cedarline.storage.document.DocumentStore;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * What the parts of one replica share.
 *
 * @param appliedState yields the latest applied state, on any thread; on the event loop, the store
 *     is at exactly that state
 */
public record ReplicaContext(
    NodeRuntime runtime,
    Clock clusterClock,
    ShardOptions options,
    ReplicatedGroup group,
    DocumentStore store,
    Supplier<ShardState> appliedState) {

  public ShardId getShardId() {
    return group.getShardId();
  }

  public ShardState getState() {
    return appliedState.get();
  }

  public long getNanoTime() {
    return runtime.getClock().getNanoTime();
  }

  public long getEpochMillis() {
    return clusterClock.getEpochMillis();
  }

  public TaskScope createScope() {
    return new TaskScope(runtime, group);
  }

  /** Returns whether no reachable majority of the voters has the disk space for writes. */
  public boolean isQuorumDiskFull() {
    return group.getQuorumUsableDiskBytes() < options.minUsableDiskBytes();
  }

  /** Returns whether any voter has less than {@code minUsableDiskBytes}. */
  public boolean isDiskFull() {
    return group.getLowestUsableDiskBytes() < options.minUsableDiskBytes();
  }

  /**
   * Returns whether a voter has too little disk space for copies and rollover, which stop first.
   */
  public boolean isDiskLow() {
    return group.getLowestUsableDiskBytes() / 2 < options.minUsableDiskBytes();
  }

  /**
   * Returns whether a voter's space is closer to {@link #isDiskFull} than to {@link #isDiskLow}.
   */
  public boolean isDiskNearlyFull() {
    return group.getLowestUsableDiskBytes() / 3 * 2 < options.minUsableDiskBytes();
  }

  /** The result of a step of background work, and the pause that must follow it. */
  public record PacedResult<T>(T value, Duration pause) {}

  /**
   * Runs {@code step} on the calling worker thread, and reports its CPU time to the node's pacer.
   */
  public <T> PacedResult<T> runPaced(Supplier<T> step) {
    Clock clock = runtime.getClock();
    long startNanos = clock.getThreadCpuNanos(Thread.currentThread());
    T value = step.get();
    long cpuNanos = clock.getThreadCpuNanos(Thread.currentThread()) - startNanos;
    return new PacedResult<>(value, runtime.getBackgroundPacer().recordStep(cpuNanos));
  }
}
