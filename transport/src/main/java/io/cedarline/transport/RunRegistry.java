package io.cedarline.transport;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.runtime.SerialExecutor;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFullException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The run that this node has last admitted under each name, including its own, and the continuity
 * ids that it never admits again. The file is an {@link AtomicFile} of one {@link Content}, as
 * JSON. Thread-safe: {@code this} guards all changes.
 */
final class RunRegistry {
  private static final Logger logger = LoggerFactory.getLogger(RunRegistry.class);
  private static final int FORMAT_VERSION = 1;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  record Entry(NodeId node, NodeRun run) {}

  record Content(
      @Nullable UUID clusterUuid,
      List<Entry> runs,
      List<UUID> supersededIds,
      List<HostAndPort> inheritedAddresses) {}

  private final AtomicFile<Content> file;
  private final Executor writer;
  private final EventLoop timers;
  private final Map<NodeId, NodeRun> runs = new ConcurrentHashMap<>();

  /** The last run of each name that {@link #runs} lacks, kept until a successor is admitted. */
  private final Map<NodeId, NodeRun> supersededRuns = new HashMap<>();

  private final SequencedSet<UUID> supersededIds = new LinkedHashSet<>();
  private final Set<HostAndPort> inheritedAddresses = ConcurrentHashMap.newKeySet();
  private volatile @Nullable UUID clusterUuid;

  /** The write that has yet to capture the content. */
  private @Nullable CompletableFuture<Void> queuedWrite;

  private CompletableFuture<Void> lastContinuityWrite = CompletableFuture.completedFuture(null);

  /** Reads the file, so it blocks. */
  RunRegistry(NodeRuntime runtime, Disk disk, Path path) {
    file = new AtomicFile<>(disk, path, FORMAT_VERSION, Codec.ofJson(Content.class));
    writer = new SerialExecutor(runtime.getExecutor(WorkerPool.READ));
    timers = runtime.createEventLoop("run-registry");
    try {
      if (file.exists()) {
        Content content = file.read();
        clusterUuid = content.clusterUuid();
        content.runs().forEach(entry -> runs.put(entry.node(), entry.run()));
        supersededIds.addAll(content.supersededIds());
        inheritedAddresses.addAll(content.inheritedAddresses());
        moveSupersededRuns();
      }
    } catch (CorruptDataException e) {
      logger.warn("{} is damaged; the node learns its content from its peers", path, e);
    }
  }

  @Nullable UUID getClusterUuid() {
    return clusterUuid;
  }

  @Nullable NodeRun findRun(NodeId node) {
    return runs.get(node);
  }

  /** Unlike {@link #findRun}, also returns a run whose continuity id was superseded since. */
  synchronized @Nullable NodeRun findLastRun(NodeId node) {
    return runs.getOrDefault(node, supersededRuns.get(node));
  }

  synchronized boolean isSuperseded(UUID continuityId) {
    return supersededIds.contains(continuityId);
  }

  /**
   * Marks {@code addresses} until a run is admitted there. The next {@link #recordRun} stores that.
   */
  synchronized void markInherited(List<HostAndPort> addresses) {
    inheritedAddresses.addAll(addresses);
  }

  boolean isInherited(HostAndPort address) {
    return inheritedAddresses.contains(address);
  }

  /** Makes {@code id} the last of {@link #listSupersededIds}, also if it is already known. */
  synchronized void renewSupersededId(UUID id) {
    supersededIds.addLast(id);
    scheduleWrite();
  }

  /** Returns the last {@code maxCount} ids, oldest first. */
  synchronized List<UUID> listSupersededIds(int maxCount) {
    return supersededIds.reversed().stream().limit(maxCount).toList().reversed();
  }

  /**
   * Records {@code run} as the holder of the name {@code node}. The future completes once every
   * continuity id is durable; it does not wait for the rest of a run, so a restart costs no fsync.
   */
  synchronized CompletableFuture<Void> recordRun(
      @Nullable UUID newClusterUuid, NodeId node, NodeRun run, List<UUID> newSupersededIds) {
    NodeRun previous = runs.put(node, run);
    supersededRuns.remove(node);
    boolean wasInherited = inheritedAddresses.remove(run.address());
    boolean hasNewCluster = newClusterUuid != null && !newClusterUuid.equals(clusterUuid);
    if (hasNewCluster) {
      clusterUuid = newClusterUuid;
    }
    if (supersededIds.addAll(newSupersededIds)
        || previous == null
        || !previous.continuityId().equals(run.continuityId())) {
      moveSupersededRuns();
      lastContinuityWrite = scheduleWrite();
    } else if (hasNewCluster || wasInherited || !previous.equals(run)) {
      scheduleWrite();
    }
    return lastContinuityWrite;
  }

  private synchronized void moveSupersededRuns() {
    runs.forEach(
        (node, run) -> {
          if (supersededIds.contains(run.continuityId())) {
            supersededRuns.put(node, run);
            runs.remove(node);
          }
        });
  }

  private synchronized CompletableFuture<Void> scheduleWrite() {
    if (queuedWrite != null) {
      return queuedWrite;
    }
    CompletableFuture<Void> write = new CompletableFuture<>();
    queuedWrite = write;
    writer.execute(
        () -> {
          writeFile();
          write.complete(null);
        });
    return write;
  }

  /** On a full disk the node carries on, because it needs its peers to free space. */
  private void writeFile() {
    try {
      file.write(captureContent());
    } catch (DiskFullException e) {
      logger.warn("cannot store {}: {}", file.path(), e.toString());
      timers.schedule(RETRY_DELAY, this::scheduleWrite);
    }
  }

  private synchronized Content captureContent() {
    queuedWrite = null;
    return new Content(
        clusterUuid,
        Stream.concat(runs.entrySet().stream(), supersededRuns.entrySet().stream())
            .map(entry -> new Entry(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(supersededIds),
        List.copyOf(inheritedAddresses));
  }
}
