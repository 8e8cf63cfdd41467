package io.cedarline.shard.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a document's previous source as its difference from the new one, since most updates
 * change one field.
 *
 * <p>Layout: a presence byte; then the lengths of the prefix and of the suffix that both sources
 * share (varints), and the bytes between them.
 */
final class BeforeImages {
  private static final byte[] EMPTY = new byte[0];

  private BeforeImages() {}

  static void write(byte @Nullable [] before, byte @Nullable [] after, BinaryWriter output) {
    output.writeBoolean(before != null);
    if (before == null) {
      return;
    }
    byte[] base = after == null ? EMPTY : after;
    int mismatch = Arrays.mismatch(before, base);
    int prefixLength = mismatch < 0 ? before.length : mismatch;
    int maxSuffixLength = Math.min(before.length, base.length) - prefixLength;
    int suffixLength = 0;
    while (suffixLength < maxSuffixLength
        && before[before.length - 1 - suffixLength] == base[base.length - 1 - suffixLength]) {
      suffixLength++;
    }
    int middleLength = before.length - prefixLength - suffixLength;
    output.writeVarLong(prefixLength).writeVarLong(suffixLength).writeVarLong(middleLength);
    output.writeRawBytes(before, prefixLength, middleLength);
  }

  static byte @Nullable [] read(BinaryReader input, byte @Nullable [] after) {
    if (!input.readBoolean()) {
      return null;
    }
    byte[] base = after == null ? EMPTY : after;
    int prefixLength = input.readVarInt();
    int suffixLength = input.readVarInt();
    if (prefixLength < 0 || suffixLength < 0 || prefixLength > base.length - suffixLength) {
      throw new CorruptDataException(
          "a before image shares %d and %d bytes with a source of %d bytes"
              .formatted(prefixLength, suffixLength, base.length));
    }
    byte[] middle = input.readBytes();
    byte[] before = Arrays.copyOf(base, prefixLength + middle.length + suffixLength);
    System.arraycopy(middle, 0, before, prefixLength, middle.length);
    System.arraycopy(
        base, base.length - suffixLength, before, prefixLength + middle.length, suffixLength);
    return before;
  }
}
