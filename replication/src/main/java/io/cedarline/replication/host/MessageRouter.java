package io.cedarline.replication.host;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.replication.group.Envelope;
import io.cedarline.replication.group.MessageBatch;
import io.cedarline.replication.group.Replica;
import io.cedarline.replication.host.ReplicaSlot.InboundMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Passes each inbound batch to the loops of its replicas, with one task per loop. Thread-safe. */
final class MessageRouter {
  /** Beyond this backlog messages are dropped, which Raft tolerates. */
  private static final int MAX_QUEUED_TASK_COUNT = 16_384;

  private static final CompletableFuture<Empty> DONE =
      CompletableFuture.completedFuture(Empty.INSTANCE);

  private final ReplicaTable table;
  private final EventLoop controlLoop;
  private final Consumer<InboundMessage> unroutedHandler;
  private final Map<NodeId, Long> usableDiskBytes = new ConcurrentHashMap<>();
  private final Semaphore taskPermits = new Semaphore(MAX_QUEUED_TASK_COUNT);

  /**
   * {@code unroutedHandler} gets, on the control loop, messages for groups that are not running.
   */
  MessageRouter(
      ReplicaTable table, EventLoop controlLoop, Consumer<InboundMessage> unroutedHandler) {
    this.table = table;
    this.controlLoop = controlLoop;
    this.unroutedHandler = unroutedHandler;
  }

  CompletableFuture<Empty> receiveBatch(NodeId sender, MessageBatch batch) {
    usableDiskBytes.put(sender, batch.usableDiskBytes());
    routeMessages(sender, batch.envelopes());
    return DONE;
  }

  void routeMessages(NodeId sender, List<Envelope> envelopes) {
    Map<EventLoop, List<Runnable>> tasksByLoop = new LinkedHashMap<>();
    for (Envelope envelope : envelopes) {
      Replica replica = table.getReplica(envelope.shardId());
      if (replica == null) {
        tasksByLoop
            .computeIfAbsent(controlLoop, _ -> new ArrayList<>())
            .add(() -> handleUnrouted(sender, envelope));
      } else if (replica.getReplicaId().number() == envelope.targetNumber()) {
        tasksByLoop
            .computeIfAbsent(replica.getLoop(), _ -> new ArrayList<>())
            .add(() -> replica.receiveMessage(sender, envelope));
      }
    }
    tasksByLoop.forEach(this::submitTasks);
  }

  private void submitTasks(EventLoop loop, List<Runnable> tasks) {
    if (taskPermits.tryAcquire()) {
      loop.execute(
          () -> {
            taskPermits.release();
            tasks.forEach(Runnable::run);
          });
    }
  }

  private void handleUnrouted(NodeId sender, Envelope envelope) {
    // A split may have created the replica while the message was queued.
    if (table.getReplica(envelope.shardId()) != null) {
      routeMessages(sender, List.of(envelope));
    } else {
      unroutedHandler.accept(new InboundMessage(sender, envelope));
    }
  }

  long getUsableDiskBytes(NodeId node) {
    return usableDiskBytes.getOrDefault(node, Long.MAX_VALUE);
  }
}
