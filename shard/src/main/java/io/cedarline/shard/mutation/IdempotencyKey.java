package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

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
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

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

  /** Returns the epoch milliseconds in a UUIDv7 key, or empty for any other key. */
  public OptionalLong findIssueTime() {
    if (!generated && !UUID_V7.matcher(text).matches()) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        HexFormat.fromHexDigitsToLong(text, 0, 8) << 16
            | HexFormat.fromHexDigitsToLong(text, 9, 13));
  }
}
