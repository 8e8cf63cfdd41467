package io.cedarline.replication.copy;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.SerialExecutor;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.raft.LogPosition;
import io.cedarline.replication.copy.CopyProtocol.BeginRequest;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads copies into a staging directory. The files of a failed download stay for a while, also
 * across a restart, so that the next attempt resumes. The control loop owns all state.
 */
public final class CopyClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyClient.class);
  private static final int MAX_DOWNLOAD_COUNT = 4;

  /** Longer than a source keeps an idle session, after which staged files are useless. */
  private static final Duration STAGING_RETENTION = Duration.ofSeconds(90);

  /** Each attempt makes its source export and read the whole replica. */
  private static final Duration DELAY_AFTER_LACK_OF_SPACE = Duration.ofSeconds(20);

  private final NodeContext context;
  private final Disk disk;
  private final EventLoop loop;
  private final Path directory;

  /** Orders deletions before the start of later downloads. */
  private final Executor cleaner;

  /** The cancellation flag of each running copy. */
  private final Map<ShardId, AtomicBoolean> running = new TreeMap<>();

  private final Set<ShardId> delayedShards = new HashSet<>();
  private final Map<Path, EventLoop.Timer> scheduledDeletions = new TreeMap<>();

  public CopyClient(NodeContext context, EventLoop loop, Path directory) {
    this.context = context;
    this.loop = loop;
    this.directory = directory;
    disk = context.disk();
    cleaner = new SerialExecutor(context.runtime().getExecutor(WorkerPool.BACKGROUND));
  }

  /** Schedules the deletion of what earlier runs staged. It blocks, and precedes any copy. */
  public void start() {
    disk.createDirectories(directory);
    for (Path groupDirectory : disk.list(directory)) {
      loop.execute(() -> scheduleDeletion(groupDirectory));
    }
  }

  /** Returns whether {@link #copyGroup} would start. */
  public boolean canCopy(ShardId shardId) {
    return running.size() < MAX_DOWNLOAD_COUNT
        && !delayedShards.contains(shardId)
        && running.keySet().stream().noneMatch(shardId::overlaps);
  }

  /**
   * Downloads a copy, and passes it to {@code installer} on the loop, where the future completes.
   *
   * @param committed an entry that is known to be committed; the copy fails if the source lacks it
   * @param reservedBytes the usable space that must remain, or the copy fails with {@link
   *     CopyTooLargeException}
   */
  public CompletableFuture<Void> copyGroup(
      NodeId source,
      ShardId shardId,
      LogPosition committed,
      long reservedBytes,
      Function<StagedCopy, CompletableFuture<Void>> installer) {
    if (!canCopy(shardId)) {
      return CompletableFuture.failedFuture(
          new CedarlineException(
              ErrorType.REJECTED, "other copies delay the copy of [" + shardId + "]"));
    }
    AtomicBoolean cancelled = new AtomicBoolean();
    running.put(shardId, cancelled);
    Path groupDirectory = directory.resolve(shardId.toString());
    EventLoop.Timer deletion = scheduledDeletions.remove(groupDirectory);
    if (deletion != null) {
      deletion.cancel();
    }
    CopyDownload download =
        new CopyDownload(
            context,
            loop,
            source,
            new BeginRequest(shardId, committed),
            groupDirectory,
            reservedBytes,
            cancelled::get);
    return CompletableFuture.supplyAsync(download::start, cleaner)
        .thenCompose(Function.identity())
        .thenComposeAsync(
            copy ->
                installer
                    .apply(copy)
                    .whenComplete(
                        (_, _) -> {
                          context
                              .transport()
                              .send(source, CopyProtocol.END, copy.getManifest().sessionId());
                          deleteFiles(groupDirectory);
                        }),
            loop)
        .whenCompleteAsync(
            (_, failure) -> {
              running.remove(shardId);
              if (failure != null) {
                scheduleDeletion(groupDirectory);
                if (Futures.unwrap(failure) instanceof CopyTooLargeException) {
                  delayedShards.add(shardId);
                  loop.schedule(DELAY_AFTER_LACK_OF_SPACE, () -> delayedShards.remove(shardId));
                }
              }
            },
            loop);
  }

  /** Makes the matching downloads fail at their next step. */
  public void cancelCopies(Predicate<ShardId> filter) {
    running.forEach(
        (shardId, cancelled) -> {
          if (filter.test(shardId)) {
            cancelled.set(true);
          }
        });
  }

  private void scheduleDeletion(Path groupDirectory) {
    Runnable deletion =
        () -> {
          scheduledDeletions.remove(groupDirectory);
          deleteFiles(groupDirectory);
        };
    scheduledDeletions.put(groupDirectory, loop.schedule(STAGING_RETENTION, deletion));
  }

  private void deleteFiles(Path groupDirectory) {
    cleaner.execute(
        () -> {
          try {
            disk.deleteRecursively(groupDirectory);
          } catch (RuntimeException e) {
            LOGGER.warn("could not delete [{}]; the next start will", groupDirectory, e);
          }
        });
  }
}
