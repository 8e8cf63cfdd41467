package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Identifies one write to one document across retries.
 *
 * @param text the key as the client sent it, or a UUIDv7 if {@code generated}
 * @param occurrence for a key that covers a whole bulk request, how many earlier items have the
 *     same document id; otherwise 0
 * @param generated whether the coordinator made the key for a keyless write; its outcome is kept
 *     for minutes only
 */
public record IdempotencyKey(String text, int occurrence, boolean generated) {
  /** Any hexadecimal digit stands for {@code x}, and one of the variant's for {@code v}. */
  private static final String UUID_V7_TEMPLATE = "xxxxxxxx-xxxx-7xxx-vxxx-xxxxxxxxxxxx";

  /** Returns a new key for a keyless request. One key can cover all items of a bulk request. */
  public static IdempotencyKey generate(long epochMillis, RandomGenerator random) {
    long high = epochMillis << 16 | 0x7000 | random.nextInt(0x1000);
    long low = Long.MIN_VALUE | random.nextLong() >>> 2;
    return new IdempotencyKey(new UUID(high, low).toString(), 0, true);
  }

  public static IdempotencyKey read(BinaryReader input) {
    return new IdempotencyKey(input.readString(), input.readVarInt(), input.readBoolean());
  }

  public void write(BinaryWriter output) {
    output.writeString(text).writeVarLong(occurrence).writeBoolean(generated);
  }

  public IdempotencyKey withOccurrence(int newOccurrence) {
    return new IdempotencyKey(text, newOccurrence, generated);
  }

  /** Returns this generated key with another time. */
  public IdempotencyKey withIssueTime(long epochMillis) {
    UUID uuid = UUID.fromString(text);
    long high = epochMillis << 16 | (uuid.getMostSignificantBits() & 0xFFFF);
    return new IdempotencyKey(
        new UUID(high, uuid.getLeastSignificantBits()).toString(), occurrence, generated);
  }

  /** Returns the epoch milliseconds in a UUIDv7 key, quoted or not, or empty for any other key. */
  public OptionalLong findIssueTime() {
    int start = isQuoted() ? 1 : 0;
    int end = isQuoted() ? text.indexOf('"', start) : text.length();
    if (!generated && !isUuidV7(start, end)) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        HexFormat.fromHexDigitsToLong(text, start, start + 8) << 16
            | HexFormat.fromHexDigitsToLong(text, start + 9, start + 13));
  }

  /** Returns whether the key starts as an RFC 8941 string, which parameters may follow. */
  public boolean isQuoted() {
    return text.startsWith("\"");
  }

  /** Every replica asks this for every write, for which a regular expression is too slow. */
  private boolean isUuidV7(int start, int end) {
    boolean matches = end - start == UUID_V7_TEMPLATE.length();
    for (int i = 0; matches && i < UUID_V7_TEMPLATE.length(); i++) {
      char actual = text.charAt(start + i);
      matches =
          switch (UUID_V7_TEMPLATE.charAt(i)) {
            case 'x' -> HexFormat.isHexDigit(actual);
            case 'v' -> "89abAB".indexOf(actual) >= 0;
            default -> actual == UUID_V7_TEMPLATE.charAt(i);
          };
    }
    return matches;
  }
}
