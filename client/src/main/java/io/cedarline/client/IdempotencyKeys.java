package io.cedarline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.UUID;

/**
 * Makes dated idempotency keys: UUIDs of version 7 (RFC 9562). A shard refuses such a key once it
 * may have forgotten the key's outcome, so even a very late retry cannot write twice.
 */
public final class IdempotencyKeys {
  private static final int TIME_BIT_COUNT = 48;

  private IdempotencyKeys() {}

  /** Returns a random key with the current time. */
  public static String generateKey() {
    UUID random = UUID.randomUUID();
    return formatKey(
        Instant.now(), random.getMostSignificantBits(), random.getLeastSignificantBits());
  }

  /**
   * Returns the same key for the same arguments, so that a restarted process can retry a write.
   *
   * @param createdAt when the write was first requested, as stored with it; not the current time
   * @param name unique among the writes to one document in that millisecond
   */
  public static String deriveKey(Instant createdAt, String name) {
    try {
      ByteBuffer digest =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(name.getBytes(UTF_8)));
      return formatKey(createdAt, digest.getLong(), digest.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  private static String formatKey(Instant time, long highBits, long lowBits) {
    long epochMillis = time.toEpochMilli();
    if (epochMillis >>> TIME_BIT_COUNT != 0) {
      throw new IllegalArgumentException("time [" + time + "] does not fit in a UUIDv7");
    }
    long high = epochMillis << 16 | 0x7000 | (highBits & 0xfff);
    long low = Long.MIN_VALUE | (lowBits & (-1L >>> 2));
    return new UUID(high, low).toString();
  }
}
