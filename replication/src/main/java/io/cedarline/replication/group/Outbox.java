package io.cedarline.replication.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.transport.Rpc;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.RaftMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Collects the messages of one loop turn, and deferred ones, into one batch per node. The loop owns
 * it.
 */
final class Outbox {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final class Batch {
    final List<Envelope> envelopes = new ArrayList<>();
    long entryByteCount;
  }

  private final NodeContext context;
  private final Rpc<MessageBatch, ?> rpc;
  private final Map<NodeId, Batch> batches = new LinkedHashMap<>();

  /** The batches that hold only deferred messages. No node is in both maps. */
  private final Map<NodeId, Batch> deferredBatches = new LinkedHashMap<>();

  Outbox(NodeContext context, Rpc<MessageBatch, ?> rpc) {
    this.rpc = rpc;
    this.context = context;
  }

  void add(NodeId target, Envelope envelope) {
    Batch batch =
        batches.computeIfAbsent(
            target, _ -> Objects.requireNonNullElseGet(deferredBatches.remove(target), Batch::new));
    batch.envelopes.add(envelope);
    if (envelope.message() instanceof RaftMessage.Append append) {
      for (LogEntry entry : append.entries()) {
        batch.entryByteCount += entry.estimateByteCount();
      }
    }
    if (batch.entryByteCount >= MAX_BATCH_BYTES) {
      batches.remove(target);
      sendBatch(target, batch);
    }
  }

  /** Adds a message that waits for another to the same node, or for {@link #releaseDeferred}. */
  void addDeferred(NodeId target, Envelope envelope) {
    (batches.containsKey(target) ? batches : deferredBatches)
        .computeIfAbsent(target, _ -> new Batch())
        .envelopes
        .add(envelope);
  }

  void releaseDeferred() {
    batches.putAll(deferredBatches);
    deferredBatches.clear();
  }

  void flush() {
    batches.forEach(this::sendBatch);
    batches.clear();
  }

  private void sendBatch(NodeId target, Batch batch) {
    long usableBytes = context.logStore().getUsableBytes();
    context.transport().send(target, rpc, new MessageBatch(usableBytes, batch.envelopes));
  }
}
