package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes that {@link DocumentStore#write} applies atomically, in order. One thread owns it. */
public final class StoreBatch {
  /** An encoded key and its encoded value, or null to delete the key. */
  record Change(byte[] key, byte @Nullable [] value) {}

  private final List<Change> changes = new ArrayList<>();

  public StoreBatch put(Table table, StoreKey key, byte[] value) {
    return addPut(StoreFormat.encodeKey(table, key), value);
  }

  public StoreBatch delete(Table table, StoreKey key) {
    changes.add(new Change(StoreFormat.encodeKey(table, key), null));
    return this;
  }

  public StoreBatch putShardState(ShardId shard, byte[] state) {
    return addPut(StoreFormat.encodeStateKey(shard), state);
  }

  /** Sets the second record of a shard, for data that is large and rarely changes. */
  public StoreBatch putShardDefinition(ShardId shard, byte[] definition) {
    return addPut(StoreFormat.encodeDefinitionKey(shard), definition);
  }

  /** Deletes both the state record and the definition record. */
  public StoreBatch deleteShardState(ShardId shard) {
    changes.add(new Change(StoreFormat.encodeStateKey(shard), null));
    changes.add(new Change(StoreFormat.encodeDefinitionKey(shard), null));
    return this;
  }

  private StoreBatch addPut(byte[] key, byte[] value) {
    changes.add(new Change(key, StoreFormat.encodeValue(key, value)));
    return this;
  }

  List<Change> getChanges() {
    return changes;
  }
}
