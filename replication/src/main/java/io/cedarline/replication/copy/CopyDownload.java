package io.cedarline.replication.copy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.TransportException;
import io.cedarline.replication.copy.CopyManifest.FileEntry;
import io.cedarline.replication.copy.CopyProtocol.BeginRequest;
import io.cedarline.replication.copy.CopyProtocol.ChunkRequest;
import io.cedarline.replication.group.NodeContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Pulls the files of one copy, with a {@link RequestWindow} of chunks in flight. Its steps run one
 * after another on the background pool, and write the chunks in order, so the size of a staged file
 * is its resume offset.
 */
final class CopyDownload {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** The response to a request for {@code length} bytes. A throttled source may send fewer. */
  private record Chunk(int fileIndex, long offset, int length, byte[] bytes, Duration latency) {}

  private final NodeContext context;
  private final EventLoop timerLoop;
  private final Executor background;
  private final NodeId source;
  private final BeginRequest beginRequest;
  private final ShardId shardId;
  private final Path groupDirectory;
  private final long reservedBytes;
  private final BooleanSupplier cancelled;
  private final CompletableFuture<StagedCopy> result = new CompletableFuture<>();
  private final RequestWindow window = new RequestWindow();

  /** In the order of the files and offsets. */
  private final Deque<CompletableFuture<Chunk>> pendingChunks = new ArrayDeque<>();

  /**
   * The last file from which a chunk was requested, and the part of it that is still to request.
   */
  private int requestedFileIndex = -1;

  private long unrequestedByteCount;

  CopyDownload(
      NodeContext context,
      EventLoop timerLoop,
      NodeId source,
      BeginRequest beginRequest,
      Path groupDirectory,
      long reservedBytes,
      BooleanSupplier cancelled) {
    this.reservedBytes = reservedBytes;
    this.context = context;
    this.timerLoop = timerLoop;
    this.source = source;
    this.beginRequest = beginRequest;
    shardId = beginRequest.shardId();
    this.groupDirectory = groupDirectory;
    this.cancelled = cancelled;
    background = context.runtime().getExecutor(WorkerPool.BACKGROUND);
  }

  CompletableFuture<StagedCopy> start() {
    pollManifest();
    return result;
  }

  private void pollManifest() {
    continueWith(
        sendRequest(CopyProtocol.BEGIN, beginRequest, 1),
        manifest ->
            manifest.ifPresentOrElse(
                this::startFiles, () -> timerLoop.schedule(POLL_INTERVAL, this::pollManifest)));
  }

  private void startFiles(CopyManifest manifest) {
    StagedCopy copy = new StagedCopy(context.disk(), groupDirectory, manifest);
    requireSpace(copy, copy.prepareDirectories());
    continueDownload(copy);
  }

  /** A refusal ends the session, whose export would otherwise hold the source's log and files. */
  private void requireSpace(StagedCopy copy, long requiredBytes) {
    long usableBytes = context.logStore().getUsableBytes();
    if (requiredBytes >= usableBytes - reservedBytes) {
      CopyManifest manifest = copy.getManifest();
      context.transport().send(source, CopyProtocol.END, manifest.sessionId());
      copy.deleteFiles();
      throw new CopyTooLargeException(
          "the copy of [%s] needs %d bytes, but %d are usable, of which writes need %d"
              .formatted(shardId, manifest.getTotalByteCount(), usableBytes, reservedBytes),
          manifest.lastPosition(),
          manifest.getTotalByteCount() + reservedBytes - usableBytes);
    }
  }

  private void continueDownload(StagedCopy copy) {
    fillWindow(copy);
    if (pendingChunks.isEmpty()) {
      result.complete(copy);
      return;
    }
    continueWith(
        pendingChunks.remove(),
        chunk -> {
          writeChunk(copy, chunk);
          continueDownload(copy);
        });
  }

  private void fillWindow(StagedCopy copy) {
    while (unrequestedByteCount > 0 || prepareNextFile(copy)) {
      int length = (int) Math.min(unrequestedByteCount, CopyProtocol.CHUNK_BYTES);
      if (!window.hasCapacity(length)) {
        return;
      }
      long offset =
          copy.getManifest().files().get(requestedFileIndex).size() - unrequestedByteCount;
      pendingChunks.add(requestChunk(copy, requestedFileIndex, offset, length));
      unrequestedByteCount -= length;
    }
  }

  /** Moves to the next file that is incomplete, and returns whether there is one. */
  private boolean prepareNextFile(StagedCopy copy) {
    List<FileEntry> files = copy.getManifest().files();
    while (requestedFileIndex + 1 < files.size()) {
      FileEntry entry = files.get(++requestedFileIndex);
      unrequestedByteCount = entry.size() - copy.prepareFile(entry);
      if (unrequestedByteCount > 0) {
        return true;
      }
      verifyFile(copy, entry, /* resumed= */ true);
    }
    return false;
  }

  /** Drops bytes beyond {@code length}, which belong to the next request. */
  private CompletableFuture<Chunk> requestChunk(
      StagedCopy copy, int fileIndex, long offset, int length) {
    Clock clock = context.runtime().getClock();
    long startNanos = clock.getNanoTime();
    window.recordRequest(length);
    ChunkRequest request = new ChunkRequest(copy.getManifest().sessionId(), fileIndex, offset);
    return sendRequest(CopyProtocol.READ, request, 1)
        .thenApply(
            bytes ->
                new Chunk(
                    fileIndex,
                    offset,
                    length,
                    bytes.length > length ? Arrays.copyOf(bytes, length) : bytes,
                    Duration.ofNanos(clock.getNanoTime() - startNanos)));
  }

  private void writeChunk(StagedCopy copy, Chunk chunk) {
    window.recordResponse(chunk.length, chunk.bytes.length, chunk.latency);
    requireSpace(copy, 0);
    FileEntry entry = copy.getManifest().files().get(chunk.fileIndex);
    copy.writeChunk(entry, chunk.offset, chunk.bytes);
    long endOffset = chunk.offset + chunk.bytes.length;
    if (chunk.bytes.length < chunk.length) {
      pendingChunks.addFirst(
          requestChunk(copy, chunk.fileIndex, endOffset, chunk.length - chunk.bytes.length));
    } else if (endOffset == entry.size()) {
      verifyFile(copy, entry, /* resumed= */ false);
    }
  }

  private void verifyFile(StagedCopy copy, FileEntry entry, boolean resumed) {
    try {
      copy.finishFile(entry);
    } catch (CorruptDataException e) {
      if (!resumed) {
        // The source's file may be the damaged one, so the next attempt needs a new export.
        context.transport().send(source, CopyProtocol.END, copy.getManifest().sessionId());
      }
      throw e;
    }
  }

  private <Q, R> CompletableFuture<R> sendRequest(Rpc<Q, R> rpc, Q request, int attempt) {
    return context
        .transport()
        .request(source, rpc, request, REQUEST_TIMEOUT)
        .exceptionallyCompose(
            failure ->
                attempt < MAX_ATTEMPT_COUNT && Futures.unwrap(failure) instanceof TransportException
                    ? Futures.delay(timerLoop, RETRY_DELAY)
                        .thenCompose(_ -> sendRequest(rpc, request, attempt + 1))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Runs the next step without chaining futures, which would grow with the size of the copy. */
  private <T> void continueWith(CompletableFuture<T> response, Consumer<T> step) {
    response
        .thenAcceptAsync(
            value -> {
              if (cancelled.getAsBoolean()) {
                throw new CedarlineException(
                    ErrorType.REJECTED, "the copy of [" + shardId + "] was cancelled");
              }
              step.accept(value);
            },
            background)
        .exceptionally(
            failure -> {
              result.completeExceptionally(Futures.unwrap(failure));
              return null;
            });
  }
}
