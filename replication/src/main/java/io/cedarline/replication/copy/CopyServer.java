package io.cedarline.replication.copy;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.raft.LogPosition;
import io.cedarline.replication.copy.CopyManifest.FileEntry;
import io.cedarline.replication.copy.CopyProtocol.BeginRequest;
import io.cedarline.replication.copy.CopyProtocol.ChunkRequest;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves copies of local replicas, at a limited rate. A session outlives a restart of its target,
 * which then resumes it. The control loop owns all state.
 */
public final class CopyServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyServer.class);
  private static final int MAX_SESSION_COUNT = 8;
  private static final Duration SESSION_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** The time that the target gets, after its session, to resume ordinary replication. */
  private static final Duration LOG_RELEASE_DELAY = Duration.ofSeconds(5);

  private final NodeContext context;
  private final Disk disk;
  private final Clock clock;
  private final EventLoop loop;
  private final Executor background;
  private final RandomGenerator random;
  private final Path directory;
  private final Exporter exporter;
  private final Map<Long, Session> sessions = new TreeMap<>();
  private long nextChunkNanos;

  /** Exports a local replica for {@code target}, up to {@code committed} at least. */
  @FunctionalInterface
  public interface Exporter {
    CompletableFuture<ReplicaExport> exportReplica(
        ShardId shardId, NodeId target, LogPosition committed, Path directory);
  }

  private final class Session {
    final long id = random.nextLong();
    final Path sessionDirectory = directory.resolve(Long.toHexString(id));
    final NodeId target;
    final ShardId shardId;
    final CompletableFuture<ReplicaExport> export;
    final CompletableFuture<CopyManifest> manifest;
    long lastRequestNanos = clock.getNanoTime();

    Session(NodeId target, BeginRequest request) {
      this.target = target;
      shardId = request.shardId();
      export =
          CompletableFuture.runAsync(this::createDirectories, background)
              .thenComposeAsync(
                  _ ->
                      exporter.exportReplica(
                          request.shardId(), target, request.committed(), sessionDirectory),
                  loop);
      manifest = export.thenApplyAsync(this::createManifest, background);
    }

    private void createDirectories() {
      disk.createDirectories(sessionDirectory.resolve(CopyManifest.STATE_DIRECTORY));
      disk.createDirectories(sessionDirectory.resolve(CopyManifest.LOG_DIRECTORY));
    }

    private CopyManifest createManifest(ReplicaExport result) {
      List<FileEntry> files = new ArrayList<>();
      collectFiles(sessionDirectory, files);
      return new CopyManifest(id, result.lastPosition(), List.copyOf(files));
    }

    private void collectFiles(Path path, List<FileEntry> files) {
      if (disk.isDirectory(path)) {
        disk.list(path).forEach(child -> collectFiles(child, files));
      } else {
        String name = sessionDirectory.relativize(path).toString();
        files.add(
            new FileEntry(name, disk.getFileSize(path), CopyProtocol.computeChecksum(disk, path)));
      }
    }
  }

  /** {@code exporter} is called on {@code loop}, with a directory that has both subdirectories. */
  public CopyServer(NodeContext context, EventLoop loop, Path directory, Exporter exporter) {
    this.context = context;
    this.loop = loop;
    this.directory = directory;
    this.exporter = exporter;
    disk = context.disk();
    clock = context.runtime().getClock();
    background = context.runtime().getExecutor(WorkerPool.BACKGROUND);
    random = context.runtime().createRandom();
    nextChunkNanos = clock.getNanoTime();
  }

  /** Deletes the sessions of earlier runs, and starts to serve. It blocks. */
  public void start() {
    disk.deleteRecursively(directory);
    context.registerOnLoop(CopyProtocol.BEGIN, loop, this::beginSession);
    context.registerOnLoop(CopyProtocol.READ, loop, (_, request) -> readChunk(request));
    context.registerOnLoop(
        CopyProtocol.END,
        loop,
        (_, sessionId) -> {
          endSession(sessionId);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private CompletableFuture<Optional<CopyManifest>> beginSession(
      NodeId target, BeginRequest request) {
    ShardId shardId = request.shardId();
    Session session =
        sessions.values().stream()
            .filter(
                candidate -> candidate.target.equals(target) && candidate.shardId.equals(shardId))
            .findFirst()
            .orElseGet(() -> createSession(target, request));
    session.lastRequestNanos = clock.getNanoTime();
    if (!session.manifest.isDone()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (session.manifest.isCompletedExceptionally()) {
      endSession(session.id);
      throw new CedarlineException(
          ErrorType.REJECTED,
          "the export of [" + shardId + "] failed: " + session.manifest.exceptionNow());
    }
    return session.manifest.thenApply(Optional::of);
  }

  private Session createSession(NodeId target, BeginRequest request) {
    if (sessions.size() >= MAX_SESSION_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED, "the node already serves " + MAX_SESSION_COUNT + " copies");
    }
    if (context.logStore().getUsableBytes() == 0) {
      throw new CedarlineException(ErrorType.REJECTED, "the disk of the copy's source is full");
    }
    Session session = new Session(target, request);
    sessions.put(session.id, session);
    expireIfIdle(session);
    return session;
  }

  private void expireIfIdle(Session session) {
    Duration remaining =
        SESSION_IDLE_TIMEOUT.minusNanos(clock.getNanoTime() - session.lastRequestNanos);
    if (remaining.isPositive()) {
      loop.schedule(remaining, () -> expireIfIdle(session));
    } else {
      endSession(session.id);
    }
  }

  private CompletableFuture<byte[]> readChunk(ChunkRequest request) {
    Session session = sessions.get(request.sessionId());
    if (session == null) {
      throw new CedarlineException(
          ErrorType.RESOURCE_NOT_FOUND,
          "copy session " + Long.toHexString(request.sessionId()) + " has ended");
    }
    session.lastRequestNanos = clock.getNanoTime();
    FileEntry entry = session.manifest.resultNow().files().get(request.fileIndex());
    // A chunk waits for one of every other session, and that must not outlast the request's
    // timeout.
    long bytesPerSession = context.settings().copyBytesPerSecond() / sessions.size();
    int maxLength = Math.clamp(bytesPerSession, 1, CopyProtocol.CHUNK_BYTES);
    int length = Math.clamp(entry.size() - request.offset(), 0, maxLength);
    return acquireBandwidth(length)
        .thenApplyAsync(
            _ -> {
              try (DiskFile file = disk.open(session.sessionDirectory.resolve(entry.name()))) {
                return file.read(request.offset(), length);
              }
            },
            background);
  }

  /** Spaces the chunks of all sessions, so that together they stay below the configured rate. */
  private CompletableFuture<Void> acquireBandwidth(int byteCount) {
    long now = clock.getNanoTime();
    long delayNanos = Math.max(0, nextChunkNanos - now);
    long bytesPerSecond = context.settings().copyBytesPerSecond();
    nextChunkNanos = now + delayNanos + Duration.ofSeconds(byteCount).toNanos() / bytesPerSecond;
    return Futures.delay(loop, Duration.ofNanos(delayNanos));
  }

  private void endSession(long sessionId) {
    Session session = sessions.remove(sessionId);
    if (session == null) {
      return;
    }
    session.export.thenAccept(export -> loop.schedule(LOG_RELEASE_DELAY, export.releaseLog()));
    session.manifest.whenCompleteAsync((_, _) -> deleteFiles(session), background);
  }

  private void deleteFiles(Session session) {
    try {
      disk.deleteRecursively(session.sessionDirectory);
    } catch (RuntimeException e) {
      LOGGER.warn("could not delete [{}]; the next start will", session.sessionDirectory, e);
    }
  }
}
