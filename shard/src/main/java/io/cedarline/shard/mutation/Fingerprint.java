package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/**
 * A 128-bit hash of a request, which detects the reuse of a key for a different request. From
 * feature level 2, {@code low} can instead hold a 40-bit tag and an {@link AliasFilter}. A hash
 * that has a tag by chance stays as it is.
 */
public record Fingerprint(long high, long low) {
  /** The fingerprint of a write with a generated key, which no other request can reuse. */
  public static final Fingerprint NONE = new Fingerprint(0, 0);

  private static final long WRITE_TAG = 0xC3_DA71_1E5AL;
  private static final long LOOKUP_TAG = WRITE_TAG + 1;

  public static Fingerprint read(BinaryReader input) {
    return new Fingerprint(input.readLong(), input.readLong());
  }

  public void write(BinaryWriter output) {
    output.writeLong(high).writeLong(low);
  }

  /** Marks a write that reaches its index after {@code aliases} have left it. */
  public Fingerprint withFormerAliases(AliasFilter aliases) {
    return withTag(WRITE_TAG, aliases);
  }

  /** Marks the lookup of a write to {@code alias}. */
  public Fingerprint withLookupAlias(String alias) {
    return withTag(LOOKUP_TAG, AliasFilter.EMPTY.withAlias(alias));
  }

  public boolean matchesRequest(Fingerprint other) {
    return high == other.high && (low == other.low || isTagged() || other.isTagged());
  }

  /** Returns whether the alias of {@code lookup} had left the index before this write. */
  public boolean followsSwitchOf(Fingerprint lookup) {
    return getTag() == WRITE_TAG
        && lookup.getTag() == LOOKUP_TAG
        && getAliases().containsAll(lookup.getAliases());
  }

  private Fingerprint withTag(long tag, AliasFilter aliases) {
    return isTagged() || aliases.equals(AliasFilter.EMPTY)
        ? this
        : new Fingerprint(high, (tag << AliasFilter.BIT_COUNT) | aliases.bits());
  }

  private boolean isTagged() {
    return getTag() == WRITE_TAG || getTag() == LOOKUP_TAG;
  }

  private long getTag() {
    return low >>> AliasFilter.BIT_COUNT;
  }

  private AliasFilter getAliases() {
    return new AliasFilter((int) low & ((1 << AliasFilter.BIT_COUNT) - 1));
  }
}
