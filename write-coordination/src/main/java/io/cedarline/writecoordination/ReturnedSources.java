package io.cedarline.writecoordination;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.common.transport.Lane;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.metadata.routing.ShardRpc;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shardhost.write.StoredOutcomes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for the documents that a request's updates return, before they arrive. A shard
 * neither applies nor returns a document beyond its allowance, and reports the sizes instead. Those
 * are reserved, and the document's parts are sent again. Thread-safe.
 */
final class ReturnedSources {
  /** One element of a batch, with its share of the memory that is reserved for that batch. */
  record Allowance<Q>(Q request, long byteCount) {
    static <Q> List<Q> listRequests(List<Allowance<Q>> batch) {
      return batch.stream().map(Allowance::request).toList();
    }

    static long sumBytes(List<? extends Allowance<?>> batch) {
      return batch.stream().mapToLong(Allowance::byteCount).sum();
    }
  }

  /** A request whose responses can hold a {@link WriteOutcome.Deferred}. */
  record Rpc<Q, R>(
      ShardRpc<List<Allowance<Q>>, List<R>> shardRpc,
      Function<R, Optional<WriteOutcome>> toOutcome,
      Function<WriteOutcome, R> toResponse) {
    static <Q, R> Rpc<Q, R> create(
        String name,
        Codec<Q> requestCodec,
        Codec<R> responseCodec,
        Function<R, Optional<WriteOutcome>> toOutcome,
        Function<WriteOutcome, R> toResponse) {
      Codec<Allowance<Q>> codec =
          new Codec<>(
              (allowance, output) -> {
                requestCodec.encoder().accept(allowance.request(), output);
                output.writeVarLong(allowance.byteCount());
              },
              input -> new Allowance<>(requestCodec.decoder().apply(input), input.readVarLong()));
      return new Rpc<>(
          new ShardRpc<>(name, Lane.WRITE, codec.toListCodec(), responseCodec.toListCodec()),
          toOutcome,
          toResponse);
    }
  }

  /** Keeps a part unanswered while its shard defers it. */
  private static final class DeferrablePart<Q, R> implements ShardBatches.Part<Allowance<Q>, R> {
    private final Rpc<Q, R> rpc;
    private final ShardBatches.Part<Q, R> part;
    private WriteOutcome.@Nullable Deferred deferral;
    private long allowanceBytes;
    private long returnedBytes;
    private boolean hasUncertainAttempt;

    DeferrablePart(Rpc<Q, R> rpc, ShardBatches.Part<Q, R> part) {
      this.rpc = rpc;
      this.part = part;
    }

    @Override
    public UUID getIndexUuid() {
      return part.getIndexUuid();
    }

    @Override
    public long getHash() {
      return part.getHash();
    }

    @Override
    public Allowance<Q> getRequest() {
      return new Allowance<>(part.getRequest(), allowanceBytes);
    }

    @Override
    public boolean isRepeatable() {
      return part.isRepeatable();
    }

    @Override
    public void complete(R response, boolean uncertain) {
      hasUncertainAttempt |= uncertain;
      Optional<WriteOutcome> outcome = rpc.toOutcome.apply(response);
      deferral = outcome.orElse(null) instanceof WriteOutcome.Deferred deferred ? deferred : null;
      if (deferral == null) {
        returnedBytes = outcome.map(StoredOutcomes::getSourceLength).orElse(0);
        part.complete(response, hasUncertainAttempt);
      }
    }

    @Override
    public void fail(CedarlineException error, boolean uncertain) {
      deferral = null;
      part.fail(error, hasUncertainAttempt || uncertain);
    }

    /**
     * A document that has outgrown one allowance gets a margin, so that writers cannot starve it.
     */
    long computeRequiredBytes() {
      long byteCount = Objects.requireNonNull(deferral).sourceByteCount();
      return allowanceBytes > 0 && byteCount > allowanceBytes ? 2 * byteCount : byteCount;
    }

    /**
     * A stored outcome is returned without its source if no identical retry can get the memory, or
     * if this request may have saved it.
     */
    void completeWithoutMemory(CedarlineException error) {
      WriteOutcome stored = Objects.requireNonNull(deferral).storedOutcome();
      if (stored != null && (hasUncertainAttempt || !error.getType().equals(ErrorType.REJECTED))) {
        complete(rpc.toResponse.apply(stored), false);
      } else {
        fail(error, false);
      }
    }
  }

  private final LeaderDirectory directory;
  private final MemoryReservation memory;

  /** Reserved, but neither returned nor part of an allowance in flight. Guarded by {@code this}. */
  private long surplusBytes;

  ReturnedSources(LeaderDirectory directory, MemoryReservation memory) {
    this.directory = directory;
    this.memory = memory;
  }

  /** Answers {@code parts}, which go to one shard, as {@link ShardBatches#sendAll} does. */
  <Q, R> CompletableFuture<Void> sendBatch(
      Rpc<Q, R> rpc, List<? extends ShardBatches.Part<Q, R>> parts, Deadline deadline) {
    return sendUntilAnswered(
        new ShardBatches<>(directory, rpc.shardRpc, deadline),
        parts.stream().map(part -> new DeferrablePart<>(rpc, part)).toList());
  }

  private <Q, R> CompletableFuture<Void> sendUntilAnswered(
      ShardBatches<Allowance<Q>, R> batches, List<DeferrablePart<Q, R>> parts) {
    return batches
        .sendAll(parts, false)
        .thenCompose(
            _ -> {
              addSurplus(
                  parts.stream().mapToLong(part -> part.allowanceBytes - part.returnedBytes).sum());
              List<DeferrablePart<Q, R>> reserved = reserveDeferredSources(parts);
              return reserved.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : sendUntilAnswered(batches, reserved);
            });
  }

  /**
   * Returns the parts to send again. Those of one document share a hash, and get memory together or
   * not at all.
   */
  private <Q, R> List<DeferrablePart<Q, R>> reserveDeferredSources(
      List<DeferrablePart<Q, R>> parts) {
    Map<Long, List<DeferrablePart<Q, R>>> partsByHash = new LinkedHashMap<>();
    for (DeferrablePart<Q, R> part : parts) {
      if (part.deferral != null) {
        partsByHash.computeIfAbsent(part.getHash(), _ -> new ArrayList<>()).add(part);
      }
    }
    List<DeferrablePart<Q, R>> reserved = new ArrayList<>();
    for (List<DeferrablePart<Q, R>> document : partsByHash.values()) {
      try {
        reserveBytes(document.stream().mapToLong(DeferrablePart::computeRequiredBytes).sum());
        document.forEach(part -> part.allowanceBytes = part.computeRequiredBytes());
        reserved.addAll(document);
      } catch (CedarlineException e) {
        document.forEach(part -> part.completeWithoutMemory(e));
      }
    }
    return reserved;
  }

  private synchronized void addSurplus(long byteCount) {
    surplusBytes += byteCount;
  }

  private synchronized void reserveBytes(long byteCount) {
    if (byteCount > surplusBytes) {
      memory.reserve(byteCount - surplusBytes);
      surplusBytes = byteCount;
    }
    surplusBytes -= byteCount;
  }
}
