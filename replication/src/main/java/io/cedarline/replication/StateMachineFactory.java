package io.cedarline.replication;

import io.cedarline.common.id.ShardId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Opens, installs and deletes state machines. Calls for overlapping groups never run at the same
 * time. A method that may block runs on a background thread, and must be idempotent, because it is
 * repeated after a crash.
 */
public interface StateMachineFactory {
  /**
   * Called at start-up, before any other method, with the groups that have a local log. Returns the
   * orphans: the other groups that have state, except ancestors of {@code hostedShards}. Their
   * state must be kept, because it may be the last copy. May block. After a {@code
   * DiskFullException} it is called once more, with the disk reserve released.
   */
  List<ShardId> recover(List<ShardId> hostedShards);

  /**
   * Called on the group's loop. The future may complete on any thread; a failure has the effect of
   * {@link ReplicatedGroup#reportCorruption}. After a split, both children are opened once the
   * parent's {@link StateMachine#close} has completed.
   */
  CompletableFuture<StateMachine> open(ReplicatedGroup group);

  /**
   * Durably installs the files of {@link StateMachine#exportCopy}, leaving {@code directory}
   * unchanged. {@link #delete} always precedes it. May block.
   */
  void installCopy(ShardId shardId, Path directory);

  /** Durably deletes all state in the range of a group that is not open. May block. */
  void delete(ShardId shardId);
}
