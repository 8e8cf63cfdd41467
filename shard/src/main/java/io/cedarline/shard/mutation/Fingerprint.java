package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/** A 128-bit hash of a request, which detects the reuse of a key for a different request. */
public record Fingerprint(long high, long low) {
  /** The fingerprint of a write with a generated key, which no other request can reuse. */
  public static final Fingerprint NONE = new Fingerprint(0, 0);

  public static Fingerprint read(BinaryReader input) {
    return new Fingerprint(input.readLong(), input.readLong());
  }

  public void write(BinaryWriter output) {
    output.writeLong(high).writeLong(low);
  }
}
