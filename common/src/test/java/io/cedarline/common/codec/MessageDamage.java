package io.cedarline.common.codec;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Makes inputs for fuzz tests of binary decoders. */
public final class MessageDamage {
  private static final byte[] EXTREME_BYTES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

  /** The variable-length encoding of -1, which no single changed byte produces. */
  private static final byte[] NEGATIVE_NUMBER = new BinaryWriter().writeVarLong(-1).toByteArray();

  private MessageDamage() {}

  /** Returns a copy of {@code original} with up to three changes, and sometimes another length. */
  public static byte[] damageMessage(byte[] original, RandomGenerator random) {
    int length = random.nextInt(4) == 0 ? random.nextInt(original.length + 8) : original.length;
    byte[] damaged = Arrays.copyOf(original, length);
    for (int count = random.nextInt(1, 4); count > 0 && length > 0; count--) {
      int offset = random.nextInt(length);
      switch (random.nextInt(4)) {
        case 0 -> damaged[offset] = EXTREME_BYTES[random.nextInt(EXTREME_BYTES.length)];
        case 1 -> damaged[offset] ^= (byte) (1 << random.nextInt(8));
        case 2 ->
            System.arraycopy(
                NEGATIVE_NUMBER,
                0,
                damaged,
                offset,
                Math.min(NEGATIVE_NUMBER.length, length - offset));
        default -> damaged[offset] = (byte) random.nextInt();
      }
    }
    return damaged;
  }
}
