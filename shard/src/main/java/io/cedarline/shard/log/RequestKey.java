package io.cedarline.shard.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.shard.mutation.Fingerprint;
import io.cedarline.shard.mutation.IdempotencyKey;

/** The client request that a record answers. */
public record RequestKey(IdempotencyKey key, Fingerprint fingerprint) {
  static RequestKey read(BinaryReader input) {
    return new RequestKey(IdempotencyKey.read(input), Fingerprint.read(input));
  }

  void write(BinaryWriter output) {
    key.write(output);
    fingerprint.write(output);
  }
}
