package io.cedarline.search.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.lucene.util.ArrayUtil;

/**
 * Unsigned integers of one width in bits. Unlike in Lucene's packed arrays, an element of any width
 * takes one unaligned load, without a branch or a virtual call. Immutable.
 */
final class PackedArray {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A wider element can span nine bytes. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  private final byte[] bytes;
  private final int width;
  private final long mask;

  private PackedArray(byte[] bytes, int width) {
    this.bytes = bytes;
    this.width = width;
    mask = width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  /** Appends the elements of one array. One thread owns it. */
  static final class Builder {
    private final byte[] bytes;
    private final int width;
    private int byteOffset;
    private long pendingBits;
    private int pendingBitCount;

    /** Takes up to {@code capacity} elements, none above the unsigned {@code maxElement}. */
    Builder(long capacity, long maxElement) {
      width = computeWidth(maxElement);
      long byteCount = computeSizeBytes(capacity, maxElement);
      if (Math.max(capacity, byteCount) > ArrayUtil.MAX_ARRAY_LENGTH) {
        throw new NotResidentException(capacity + " values exceed the maximum array length");
      }
      bytes = new byte[(int) byteCount];
    }

    void add(long element) {
      pendingBits |= element << pendingBitCount;
      pendingBitCount += width;
      if (pendingBitCount >= Long.SIZE) {
        WORDS.set(bytes, byteOffset, pendingBits);
        byteOffset += Long.BYTES;
        pendingBitCount -= Long.SIZE;
        pendingBits = pendingBitCount == 0 ? 0 : element >>> (width - pendingBitCount);
      }
    }

    PackedArray build() {
      WORDS.set(bytes, byteOffset, pendingBits);
      return new PackedArray(bytes, width);
    }
  }

  private static int computeWidth(long maxElement) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(maxElement);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  static long computeSizeBytes(long capacity, long maxElement) {
    return capacity * computeWidth(maxElement) / Byte.SIZE + Long.BYTES;
  }

  /** Copies the first {@code length} of {@code elements}, from 0 to {@code maxElement}. */
  static PackedArray copyOf(int[] elements, int length, int maxElement) {
    Builder builder = new Builder(length, maxElement);
    for (int i = 0; i < length; i++) {
      builder.add(elements[i]);
    }
    return builder.build();
  }

  /** Returns zero at the position after the last element. */
  long get(int position) {
    long bitOffset = (long) position * width;
    return ((long) WORDS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask;
  }

  int getSizeBytes() {
    return bytes.length;
  }

  PackedArray copyElements(int[] positions) {
    Builder builder = new Builder(positions.length, mask);
    for (int position : positions) {
      builder.add(get(position));
    }
    return builder.build();
  }

  /** Writes the elements at {@code length} of {@code positions}, from {@code start}. */
  void readInts(int[] positions, int start, int length, int[] output) {
    for (int i = 0; i < length; i++) {
      output[i] = (int) get(positions[start + i]);
    }
  }
}
