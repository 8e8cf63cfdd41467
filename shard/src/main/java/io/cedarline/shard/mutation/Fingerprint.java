package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RoutingHash;

/**
 * A 128-bit hash of a request, which detects the reuse of a key for a different request. From
 * feature level 2, {@code low} can instead hold a 40-bit tag and a 24-bit hash of the index or
 * alias name that the request addressed.
 */
public record Fingerprint(long high, long low) {
  /** The fingerprint of a write with a generated key, which no other request can reuse. */
  public static final Fingerprint NONE = new Fingerprint(0, 0);

  private static final long NAME_TAG = 0xC3DA_711E_5A00_0000L;
  private static final long NAME_HASH_MASK = 0xFF_FFFFL;

  public static Fingerprint read(BinaryReader input) {
    return new Fingerprint(input.readLong(), input.readLong());
  }

  public void write(BinaryWriter output) {
    output.writeLong(high).writeLong(low);
  }

  /** A hash that has the tag by chance stays as it is, and so equals itself under every name. */
  public Fingerprint withName(String name) {
    return hasName()
        ? this
        : new Fingerprint(high, NAME_TAG | (RoutingHash.compute(name) & NAME_HASH_MASK));
  }

  /** Returns whether both requests are equal, apart from their names. */
  public boolean matchesRequest(Fingerprint other) {
    return high == other.high && (low == other.low || hasName() || other.hasName());
  }

  public boolean hasDifferentName(Fingerprint other) {
    return hasName() && other.hasName() && low != other.low;
  }

  private boolean hasName() {
    return (low & ~NAME_HASH_MASK) == NAME_TAG;
  }
}
