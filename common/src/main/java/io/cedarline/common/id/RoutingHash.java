package io.cedarline.common.id;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;

/** Maps a document id to the hash that selects its shard. Stored data depends on this function. */
public final class RoutingHash {
  private RoutingHash() {}

  /** Returns the 32-bit Murmur3 hash (seed 0) of the UTF-8 bytes of {@code id}, unsigned. */
  public static long compute(String id) {
    return Integer.toUnsignedLong(MurmurHash3.hash32x86(id.getBytes(UTF_8)));
  }
}
