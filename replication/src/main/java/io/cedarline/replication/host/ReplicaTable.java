package io.cedarline.replication.host;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.ShardId;
import io.cedarline.replication.group.Replica;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The slots of a node, no two of which overlap. The control loop changes it; any thread reads. */
final class ReplicaTable {
  private final NavigableMap<ShardId, ReplicaSlot> slots = new ConcurrentSkipListMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** Keeps readers of all slots from seeing half of a replacement. */
  private volatile List<ReplicaSlot> snapshot = List.of();

  List<ReplicaSlot> getSlots() {
    return snapshot;
  }

  @Nullable ReplicaSlot getSlot(ShardId shardId) {
    return slots.get(shardId);
  }

  @Nullable Replica getReplica(ShardId shardId) {
    ReplicaSlot slot = slots.get(shardId);
    return slot == null ? null : slot.replica;
  }

  Replica requireReplica(ShardId shardId) {
    Replica replica = getReplica(shardId);
    if (replica == null) {
      throw new CedarlineException(
          ErrorType.RESOURCE_NOT_FOUND, "the node has no replica of [" + shardId + "]");
    }
    return replica;
  }

  /** Returns the slot of {@code shardId} or of one of its ancestors. */
  @Nullable ReplicaSlot findOwner(ShardId shardId) {
    Map.Entry<ShardId, ReplicaSlot> entry = slots.floorEntry(shardId);
    return entry != null && entry.getKey().overlaps(shardId) ? entry.getValue() : null;
  }

  boolean hasOverlap(ShardId shardId) {
    ShardId next = slots.ceilingKey(shardId);
    return findOwner(shardId) != null || (next != null && next.overlaps(shardId));
  }

  void addSlot(ReplicaSlot slot) {
    replaceSlot(null, List.of(slot));
  }

  void replaceSlot(@Nullable ReplicaSlot oldSlot, List<ReplicaSlot> newSlots) {
    if (oldSlot != null) {
      slots.remove(oldSlot.shardId);
    }
    for (ReplicaSlot slot : newSlots) {
      if (hasOverlap(slot.shardId)) {
        throw new IllegalStateException(
            "a local replica already owns part of [" + slot.shardId + "]");
      }
      slots.put(slot.shardId, slot);
    }
    snapshot = List.copyOf(slots.values());
    notifyListeners();
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void notifyListeners() {
    listeners.forEach(Runnable::run);
  }
}
