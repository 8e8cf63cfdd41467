package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RoutingHash;

/**
 * A 128-bit hash of a request, which detects the reuse of a key for a different request. From
 * feature level 2, it can instead hold 40 bits of that hash, 24 bits of a hash of the addressed
 * name, a 22-bit tag and a 42-bit switch time. A hash that has a tag by chance stays as it is.
 */
public record Fingerprint(long high, long low) {
  /** The fingerprint of a write with a generated key, which no other request can reuse. */
  public static final Fingerprint NONE = new Fingerprint(0, 0);

  private static final long NAME_MASK = (1L << 24) - 1;
  private static final int TIME_BIT_COUNT = 42;
  private static final long TIME_MASK = (1L << TIME_BIT_COUNT) - 1;
  private static final long WRITE_TAG = 0x23_DA72;
  private static final long LOOKUP_TAG = WRITE_TAG + 1;

  public static Fingerprint read(BinaryReader input) {
    return new Fingerprint(input.readLong(), input.readLong());
  }

  public void write(BinaryWriter output) {
    output.writeLong(high).writeLong(low);
  }

  /** Marks a write to {@code name}, whose index an alias last left at {@code switchMillis}. */
  public Fingerprint withLatestSwitch(String name, long switchMillis) {
    return withTag(WRITE_TAG, name, switchMillis);
  }

  /** Marks the lookup in an index that {@code alias} left at {@code switchMillis}. */
  public Fingerprint withLookupAlias(String alias, long switchMillis) {
    return withTag(LOOKUP_TAG, alias, switchMillis);
  }

  public boolean matchesRequest(Fingerprint other) {
    return (isTagged() || other.isTagged())
        ? (high & ~NAME_MASK) == (other.high & ~NAME_MASK)
        : equals(other);
  }

  /**
   * Returns whether the alias of {@code lookup} had left the index before this write. The names are
   * compared too, so that no clock error hides the outcome of a write to that alias.
   */
  public boolean followsSwitchOf(Fingerprint lookup) {
    return getTag() == WRITE_TAG
        && lookup.getTag() == LOOKUP_TAG
        && (high & NAME_MASK) != (lookup.high & NAME_MASK)
        && (low & TIME_MASK) >= (lookup.low & TIME_MASK);
  }

  /** Returns whether this write followed a switch of which the write {@code other} is unaware. */
  public boolean hasLaterSwitchThan(Fingerprint other) {
    return getTag() == WRITE_TAG
        && (other.getTag() != WRITE_TAG || (low & TIME_MASK) > (other.low & TIME_MASK));
  }

  /** A {@code switchMillis} of -1 is unknown, and counts as the latest time. */
  private Fingerprint withTag(long tag, String name, long switchMillis) {
    return isTagged()
        ? this
        : new Fingerprint(
            (high & ~NAME_MASK) | (RoutingHash.compute(name) & NAME_MASK),
            (tag << TIME_BIT_COUNT) | (Math.min(switchMillis, TIME_MASK) & TIME_MASK));
  }

  private boolean isTagged() {
    return getTag() == WRITE_TAG || getTag() == LOOKUP_TAG;
  }

  private long getTag() {
    return low >>> TIME_BIT_COUNT;
  }
}
