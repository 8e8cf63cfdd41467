package io.cedarline.cluster.document;

import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.LeaderDirectory;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.shard.DocumentRead;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.write.StoredOutcomes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for the documents that a bulk's updates return, before they are applied: a saved
 * write can no longer be refused. An estimate can far exceed what a shard returns, so a shard whose
 * estimate does not fit waits for the surplus of the others. Thread-safe.
 */
final class ReturnedSources {
  /** A shard refuses the items after the one that exceeds its limit. */
  private static final long MAX_BYTES_PER_SHARD =
      StoredOutcomes.MAX_RETURNED_SOURCE_BYTES + Limits.MAX_DOCUMENT_BYTES;

  /** A get without an allowance, which is answered with the document's size. */
  private static final class SizeLookup
      implements ShardBatches.Part<DocumentProtocol.Get, DocumentRead> {
    private final UUID indexUuid;
    private final PendingWrite write;
    private long byteCount;
    private @Nullable CedarlineException failure;

    SizeLookup(UUID indexUuid, PendingWrite write) {
      this.indexUuid = indexUuid;
      this.write = write;
    }

    @Override
    public UUID getIndexUuid() {
      return indexUuid;
    }

    @Override
    public long getHash() {
      return write.getHash();
    }

    /** The write itself is checked against the shard's fence. */
    @Override
    public DocumentProtocol.Get getRequest() {
      return new DocumentProtocol.Get(write.getRequest().documentId(), 0, Long.MAX_VALUE);
    }

    @Override
    public void complete(DocumentRead read, boolean uncertain) {
      byteCount = read instanceof DocumentRead.Deferred deferred ? deferred.byteCount() : 0;
    }

    @Override
    public void fail(CedarlineException error, boolean uncertain) {
      failure = error;
    }
  }

  private final LeaderDirectory directory;
  private final MemoryReservation memory;

  // Guarded by this.
  private long surplusBytes;
  private int activeShardCount;
  private CompletableFuture<Void> nextShardCompletion = new CompletableFuture<>();

  ReturnedSources(LeaderDirectory directory, MemoryReservation memory) {
    this.directory = directory;
    this.memory = memory;
  }

  /**
   * Calls {@code sender} once {@code writes}, which go to one shard of {@code indexUuid}, have
   * memory, or fails them.
   */
  CompletableFuture<Void> sendReserved(
      UUID indexUuid,
      List<PendingWrite> writes,
      Deadline deadline,
      Supplier<CompletableFuture<Void>> sender) {
    Map<String, SizeLookup> lookups = new LinkedHashMap<>();
    for (PendingWrite write : writes) {
      if (returnsSource(write)) {
        lookups.putIfAbsent(write.getRequest().documentId(), new SizeLookup(indexUuid, write));
      }
    }
    if (lookups.isEmpty()) {
      return sender.get();
    }
    return new ShardBatches<>(directory, DocumentProtocol.GET, deadline)
        .sendAll(List.copyOf(lookups.values()), false)
        .thenCompose(_ -> reserveAndSend(writes, lookups, sender));
  }

  private CompletableFuture<Void> reserveAndSend(
      List<PendingWrite> writes,
      Map<String, SizeLookup> lookups,
      Supplier<CompletableFuture<Void>> sender) {
    long estimatedBytes;
    try {
      estimatedBytes = estimateByteCount(writes, lookups);
    } catch (CedarlineException e) {
      return refuseWrites(writes, e);
    }
    return sendWhenReserved(writes, estimatedBytes, sender);
  }

  private CompletableFuture<Void> sendWhenReserved(
      List<PendingWrite> writes, long estimatedBytes, Supplier<CompletableFuture<Void>> sender) {
    CompletableFuture<Void> retrySignal;
    try {
      retrySignal = tryReserve(estimatedBytes);
    } catch (CedarlineException e) {
      return refuseWrites(writes, e);
    }
    if (retrySignal != null) {
      return retrySignal.thenCompose(_ -> sendWhenReserved(writes, estimatedBytes, sender));
    }
    return CompletableFuture.completedFuture(sender)
        .thenCompose(Supplier::get)
        .whenComplete(
            (_, _) ->
                completeShard(
                    estimatedBytes
                        - writes.stream().mapToLong(PendingWrite::getSourceLength).sum()));
  }

  /**
   * Returns null if {@code byteCount} is reserved, or else a future after which to try again.
   * Throws if no active shard can leave a surplus.
   */
  private synchronized @Nullable CompletableFuture<Void> tryReserve(long byteCount) {
    if (byteCount > surplusBytes) {
      try {
        memory.reserve(byteCount - surplusBytes);
      } catch (CedarlineException e) {
        if (activeShardCount == 0) {
          throw e;
        }
        return nextShardCompletion;
      }
      surplusBytes = byteCount;
    }
    surplusBytes -= byteCount;
    activeShardCount++;
    return null;
  }

  private void completeShard(long unusedBytes) {
    CompletableFuture<Void> completion;
    synchronized (this) {
      surplusBytes += unusedBytes;
      activeShardCount--;
      completion = nextShardCompletion;
      nextShardCompletion = new CompletableFuture<>();
    }
    completion.complete(null);
  }

  /** An earlier request may have saved a write with a client's key, so its refusal is not final. */
  private static CompletableFuture<Void> refuseWrites(
      List<PendingWrite> writes, CedarlineException error) {
    CedarlineException keyedError =
        error.getType().equals(ErrorType.CONTENT_TOO_LONG)
            ? new CedarlineException(ErrorType.REJECTED, error.getReason())
            : error;
    for (PendingWrite write : writes) {
      write.fail(write.getRequest().key().generated() ? error : keyedError, false);
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Each write grows its document by at most its body. Throws if a lookup has failed. */
  private static long estimateByteCount(
      List<PendingWrite> writes, Map<String, SizeLookup> lookups) {
    long totalBytes = 0;
    for (PendingWrite write : writes) {
      SizeLookup document = lookups.get(write.getRequest().documentId());
      if (document == null) {
        continue;
      }
      if (document.failure != null) {
        throw document.failure;
      }
      document.byteCount = estimateSizeAfter(write.getItem().operation(), document.byteCount);
      totalBytes += returnsSource(write) ? document.byteCount : 0;
    }
    return Math.min(totalBytes, MAX_BYTES_PER_SHARD);
  }

  private static long estimateSizeAfter(Operation operation, long documentBytes) {
    if (operation instanceof Operation.Update update) {
      byte[] upsert = update.upsertSource();
      return Math.max(
          documentBytes + update.partialSource().length, upsert == null ? 0 : upsert.length);
    }
    return Math.max(documentBytes, operation.getBodyByteCount());
  }

  private static boolean returnsSource(PendingWrite write) {
    return write.getItem().operation() instanceof Operation.Update update && update.returnsSource();
  }
}
