package io.cedarline.shard.store;

import io.cedarline.storage.document.StoreBatch;
import org.jspecify.annotations.Nullable;

/** Sets a key to {@code value}, or removes it if that is null. */
public record StoreChange(TableKey key, @Nullable StoredValue value) {
  public void addTo(StoreBatch batch) {
    if (value == null) {
      batch.delete(key.table(), key.key());
    } else {
      batch.put(key.table(), key.key(), StoredValue.CODEC.encode(value));
    }
  }
}
