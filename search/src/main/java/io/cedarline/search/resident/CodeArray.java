package io.cedarline.search.resident;

import java.util.Arrays;

/** Dictionary codes in the narrowest primitive type that holds them. Immutable. */
sealed interface CodeArray {
  int getCode(int position);

  /** Writes the codes at {@code length} of {@code positions}, from {@code start}. */
  void readCodes(int[] positions, int start, int length, int[] output);

  /** Copies the first {@code length} of {@code codes}, which are below {@code codeCount}. */
  static CodeArray copyOf(int[] codes, int length, int codeCount) {
    return switch (getCodeBytes(codeCount)) {
      case Byte.BYTES -> new Bytes(codes, length);
      case Character.BYTES -> new Chars(codes, length);
      default -> wrap(Arrays.copyOf(codes, length));
    };
  }

  /** Does not copy {@code codes}. */
  static CodeArray wrap(int[] codes) {
    return new Ints(codes);
  }

  /** Returns the size of each code in an array of codes below {@code codeCount}. */
  static int getCodeBytes(int codeCount) {
    if (codeCount <= 1 << Byte.SIZE) {
      return Byte.BYTES;
    }
    return codeCount <= 1 << Character.SIZE ? Character.BYTES : Integer.BYTES;
  }

  final class Bytes implements CodeArray {
    private final byte[] codes;

    private Bytes(int[] source, int length) {
      codes = new byte[length];
      for (int i = 0; i < length; i++) {
        codes[i] = (byte) source[i];
      }
    }

    @Override
    public int getCode(int position) {
      return Byte.toUnsignedInt(codes[position]);
    }

    @Override
    public void readCodes(int[] positions, int start, int length, int[] output) {
      for (int i = 0; i < length; i++) {
        output[i] = Byte.toUnsignedInt(codes[positions[start + i]]);
      }
    }
  }

  final class Chars implements CodeArray {
    private final char[] codes;

    private Chars(int[] source, int length) {
      codes = new char[length];
      for (int i = 0; i < length; i++) {
        codes[i] = (char) source[i];
      }
    }

    @Override
    public int getCode(int position) {
      return codes[position];
    }

    @Override
    public void readCodes(int[] positions, int start, int length, int[] output) {
      for (int i = 0; i < length; i++) {
        output[i] = codes[positions[start + i]];
      }
    }
  }

  final class Ints implements CodeArray {
    private final int[] codes;

    private Ints(int[] codes) {
      this.codes = codes;
    }

    @Override
    public int getCode(int position) {
      return codes[position];
    }

    @Override
    public void readCodes(int[] positions, int start, int length, int[] output) {
      for (int i = 0; i < length; i++) {
        output[i] = codes[positions[start + i]];
      }
    }
  }
}
