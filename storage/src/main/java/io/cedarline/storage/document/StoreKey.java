package io.cedarline.storage.document;

import io.cedarline.common.id.HashRange;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/** A key in a {@link Table}. The keys of an index sort by hash, then by unsigned suffix bytes. */
public record StoreKey(UUID indexUuid, long hash, byte[] suffix) {
  public StoreKey {
    if (!HashRange.ALL.contains(hash)) {
      throw new IllegalArgumentException("hash " + hash + " is not an unsigned 32-bit integer");
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StoreKey key
        && hash == key.hash
        && indexUuid.equals(key.indexUuid)
        && Arrays.equals(suffix, key.suffix);
  }

  @Override
  public int hashCode() {
    return 31 * (int) hash + Arrays.hashCode(suffix);
  }

  @Override
  public String toString() {
    return indexUuid + "/" + hash + "/" + HexFormat.of().formatHex(suffix);
  }
}
