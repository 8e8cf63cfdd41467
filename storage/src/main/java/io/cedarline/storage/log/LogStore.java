package io.cedarline.storage.log;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.Membership;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The durable registry of the groups on a node, and their logs. Thread-safe.
 *
 * <p>Each change, here or through a {@link GroupLog}, is atomic and visible at once. Changes become
 * durable in the order of the calls, across all groups, so a crash keeps a prefix of them. Futures
 * and callbacks complete on the log thread once their change is durable, and must hand their work
 * to another thread. If a write or fsync fails, the store reports a fatal error of the node and
 * completes nothing more.
 *
 * <p>No two groups overlap. A call that would violate this throws {@link IllegalStateException}.
 */
public interface LogStore extends AutoCloseable {
  /** Returns the id that was generated when the directory was empty. */
  UUID getDiskId();

  /** Returns an id that changes at every opening whose status is not {@link DiskStatus#CURRENT}. */
  UUID getContinuityId();

  /** Returns how often the directory has been opened. Copies of it count independently. */
  long getRunNumber();

  /** Returns the number of the last run under each earlier continuity id, as far as recorded. */
  Map<UUID, Long> getLastRunNumbers();

  /**
   * Returns the strongest evidence that the disk was restored or copied, unless every group has
   * caught up since. Blocks.
   */
  Optional<RestoreRecord> findRestoreRecord();

  /**
   * Records that the node has run on another directory, so that the next opening treats this one as
   * rolled back. Blocks.
   */
  void markSuperseded();

  /**
   * Removes the trimmed entries of {@code shard} up to {@code lastIndex} from all files. Completes
   * with false, and changes nothing, while the group needs a segment that holds one of them.
   */
  CompletableFuture<Boolean> eraseEntries(ShardId shard, long lastIndex);

  /** Records that the disk lacks changes of an earlier run, unless no group is suspect. Blocks. */
  void markRolledBack();

  DiskStatus getDiskStatus();

  /** Returns all groups, including those with {@link GroupLog#isCorrupt}. */
  SortedMap<ShardId, GroupLog> getGroups();

  /** Creates an empty log, whose first entry will have index 1. */
  CompletableFuture<GroupLog> createGroup(
      ShardId shard, ReplicaId replica, HardState hardState, Membership membership);

  /** Deletes a group, if it exists, and closes its {@link GroupLog}. */
  CompletableFuture<Void> deleteGroup(ShardId shard);

  /**
   * Replaces {@code parent} with its two children, in the order of {@link ShardId#getChildren}, at
   * the cost of one group commit. Each has the parent's replica id and its retained log up to and
   * including {@code splitIndex}. The parent's {@link GroupLog} is closed.
   */
  CompletableFuture<List<GroupLog>> forkGroup(
      ShardId parent, long splitIndex, HardState childHardState);

  /**
   * Verifies the output of {@link GroupLog#export} in the background, then creates the group from
   * it. An existing group with that id is closed and replaced in the same atomic step, so its owner
   * must stop writing first. The files are hard-linked and {@code directory} is unchanged. The
   * future fails with {@link io.cedarline.common.codec.CorruptDataException} if they are damaged.
   */
  CompletableFuture<GroupLog> installGroup(
      ShardId shard, ReplicaId replica, HardState hardState, Path directory);

  /**
   * Returns whether checkpoints lag so far that the node should refuse client writes, which keeps
   * the rest of the write-ahead log for elections, acknowledgements and trims. It is cheap.
   */
  boolean isOverloaded();

  /** Returns the age of the oldest change that is not yet durable, or zero. It is cheap. */
  Duration measureSyncDelay();

  /**
   * Returns whether the disk is full, and the write-ahead log nearly so. The node should then take
   * no more entries, because a deletion that frees space needs a frame too. It is cheap.
   */
  boolean isExhausted();

  /**
   * Returns the free disk space beyond the reserve, as of the last second. It is cheap. At 0, the
   * node is consuming its reserve and must refuse client writes and copies.
   */
  long getUsableBytes();

  /** Deletes the reserve, for a writer that found the disk full. It is rebuilt once it fits. */
  CompletableFuture<Void> releaseReserve();

  /** Releases files and the directory lock. Changes that are not yet durable may be lost. */
  @Override
  void close();
}
