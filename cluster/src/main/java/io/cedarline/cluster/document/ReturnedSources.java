package io.cedarline.cluster.document;

import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.LeaderDirectory;
import io.cedarline.common.error.CedarlineException;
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
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for the documents that a bulk's updates return, before they are applied: a saved
 * write can no longer be refused. Thread-safe.
 */
record ReturnedSources(LeaderDirectory directory, MemoryReservation memory) {
  /** A shard refuses the items after the one that exceeds its limit. */
  private static final long MAX_BYTES_PER_SHARD =
      StoredOutcomes.MAX_RETURNED_SOURCE_BYTES + Limits.MAX_DOCUMENT_BYTES;

  /** A get without an allowance, which is answered with the document's size. */
  private static final class SizeLookup
      implements ShardBatches.Part<DocumentProtocol.Get, DocumentRead> {
    private final PendingWrite write;
    private long byteCount;
    private @Nullable CedarlineException failure;

    SizeLookup(PendingWrite write) {
      this.write = write;
    }

    @Override
    public UUID getIndexUuid() {
      return write.getIndexUuid();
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

  /** Yields whether {@code writes}, which go to one shard, may be sent. Otherwise it fails them. */
  CompletableFuture<Boolean> reserveFor(List<PendingWrite> writes, Deadline deadline) {
    Map<String, SizeLookup> lookups = new LinkedHashMap<>();
    for (PendingWrite write : writes) {
      if (returnsSource(write)) {
        lookups.putIfAbsent(write.getRequest().documentId(), new SizeLookup(write));
      }
    }
    if (lookups.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return new ShardBatches<>(directory, DocumentProtocol.GET, deadline)
        .sendAll(List.copyOf(lookups.values()), false)
        .thenApply(
            _ -> {
              try {
                memory.reserve(estimateByteCount(writes, lookups));
                return true;
              } catch (CedarlineException e) {
                writes.forEach(write -> write.fail(e, false));
                return false;
              }
            });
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
      document.byteCount += write.getItem().operation().getBodyByteCount();
      totalBytes += returnsSource(write) ? document.byteCount : 0;
    }
    return Math.min(totalBytes, MAX_BYTES_PER_SHARD);
  }

  private static boolean returnsSource(PendingWrite write) {
    return write.getItem().operation() instanceof Operation.Update update && update.returnsSource();
  }
}
