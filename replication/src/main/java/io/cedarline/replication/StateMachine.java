package io.cedarline.replication;

import io.cedarline.raft.LogEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The state that one replica derives from its log. Every method is called on the group's loop. An
 * exception from {@link #apply} stops the replica, as {@link ReplicatedGroup#reportCorruption}
 * does. After a {@code DiskFullException}, the replica is opened again some seconds later.
 */
public interface StateMachine {
  /** Called once, after opening. Replay starts after this index; 0 means an empty state. */
  long getAppliedIndex();

  /** Returns false to delay {@link #apply}, which is tried again by the next tick. */
  boolean canApply();

  /** Applies consecutive entries of every kind. They are committed and locally durable. */
  void apply(List<LogEntry> entries);

  /** This replica leads in {@code term}, and has applied every entry of earlier terms. */
  void onLeaderStart(long term);

  /**
   * Leadership has ended; proposals that were not applied may or may not commit. It follows each
   * {@link #onLeaderStart}, before any entry of a later term is applied and before {@link #close}.
   */
  void onLeaderStop();

  /**
   * Writes the state as files under {@code directory}, which exists and is empty. Subdirectories
   * are allowed. The files must not change afterwards. The future yields the index after which a
   * replica that installs them starts its replay; the log must still hold the entries after it.
   */
  CompletableFuture<Long> exportCopy(Path directory);

  /** Releases all resources. Called once: before a split, a deletion, a copy, or shutdown. */
  CompletableFuture<Void> close();
}
