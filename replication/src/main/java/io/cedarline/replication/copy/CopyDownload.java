package io.cedarline.replication.copy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Pulls the files of one copy, with one request in flight. Its steps run one after another on the
 * background pool.
 */
final class CopyDownload {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final NodeContext context;
  private final EventLoop timerLoop;
  private final Executor background;
  private final NodeId source;
  private final BeginRequest beginRequest;
  private final ShardId shardId;
  private final Path groupDirectory;
  private final BooleanSupplier cancelled;
  private final CompletableFuture<StagedCopy> result = new CompletableFuture<>();

  CopyDownload(
      NodeContext context,
      EventLoop timerLoop,
      NodeId source,
      BeginRequest beginRequest,
      Path groupDirectory,
      BooleanSupplier cancelled) {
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
    long requiredBytes = copy.prepareDirectories();
    long usableBytes = context.logStore().getUsableBytes();
    if (requiredBytes >= usableBytes) {
      throw new CedarlineException(
          ErrorType.REJECTED,
          "the copy of [%s] needs %d bytes, but %d are usable"
              .formatted(shardId, requiredBytes, usableBytes));
    }
    startFile(copy, 0);
  }

  /** Continues with the first file from {@code firstFileIndex} on that is incomplete. */
  private void startFile(StagedCopy copy, int firstFileIndex) {
    for (int fileIndex = firstFileIndex;
        fileIndex < copy.getManifest().files().size();
        fileIndex++) {
      FileEntry entry = copy.getManifest().files().get(fileIndex);
      long offset = copy.prepareFile(entry);
      if (offset < entry.size()) {
        downloadChunk(copy, fileIndex, offset);
        return;
      }
      verifyFile(copy, entry, /* resumed= */ true);
    }
    result.complete(copy);
  }

  private void downloadChunk(StagedCopy copy, int fileIndex, long offset) {
    FileEntry entry = copy.getManifest().files().get(fileIndex);
    ChunkRequest request = new ChunkRequest(copy.getManifest().sessionId(), fileIndex, offset);
    continueWith(
        sendRequest(CopyProtocol.READ, request, 1),
        chunk -> {
          if (context.logStore().getUsableBytes() == 0) {
            copy.deleteFiles();
            throw new CedarlineException(
                ErrorType.REJECTED, "the disk filled during the copy of [" + shardId + "]");
          }
          copy.writeChunk(entry, offset, chunk);
          if (offset + chunk.length < entry.size()) {
            downloadChunk(copy, fileIndex, offset + chunk.length);
          } else {
            verifyFile(copy, entry, /* resumed= */ false);
            startFile(copy, fileIndex + 1);
          }
        });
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
