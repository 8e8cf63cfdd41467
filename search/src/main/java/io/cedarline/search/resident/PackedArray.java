package io.cedarline.search.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/**
 * Unsigned integers of one width in bits. Unlike in Lucene's packed arrays, an element of any width
 * takes one unaligned load, without a branch or a virtual call. Immutable.
 */
final class PackedArray {
  private static final VarHandle WORDS = BitUtil.VH_LE_LONG;
  private static final VarHandle INTS = BitUtil.VH_LE_INT;
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** Reading this many elements before using them lets their cache misses overlap. */
  private static final int RUN_LENGTH = 256;

  /** The processor prefetches elements that are on average closer than this. */
  private static final int MAX_SEQUENTIAL_GAP = 32;

  /** So many bytes may be read from any element, or from the end of the last. */
  private static final int LEADING_LIST_BYTES = 2 * Long.BYTES;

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
    return capacity * computeWidth(maxElement) / Byte.SIZE + LEADING_LIST_BYTES;
  }

  /** Copies the first {@code length} of {@code elements}, from 0 to {@code maxElement}. */
  static PackedArray copyOf(int[] elements, int length, long maxElement) {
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

  /** Returns the {@code maxElement} for elements of one, two or four whole bytes. */
  static long alignToBytes(long maxElement) {
    return maxElement <= 0xFF ? 0xFF : maxElement <= 0xFFFF ? 0xFFFF : 0xFFFF_FFFFL;
  }

  /** Narrow elements get whole bytes in the copy, which take fewer instructions to read. */
  PackedArray copyElements(int[] positions) {
    Builder builder =
        new Builder(positions.length, width <= Character.SIZE ? alignToBytes(mask) : mask);
    long[] run = new long[RUN_LENGTH];
    for (int start = 0; start < positions.length; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, positions.length - start);
      readElements(positions, start, length, run);
      for (int i = 0; i < length; i++) {
        builder.add(run[i]);
      }
    }
    return builder.build();
  }

  /** Writes the elements at {@code length} of {@code positions}, from {@code start}. */
  void readElements(int[] positions, int start, int length, long[] output) {
    if (width == Character.SIZE) {
      for (int i = 0; i < length; i++) {
        output[i] = getChar(bytes, positions[start + i]);
      }
    } else {
      for (int i = 0; i < length; i++) {
        output[i] = get(positions[start + i]);
      }
    }
  }

  private static int getChar(byte[] bytes, int position) {
    return (char) CHARS.get(bytes, position << 1);
  }

  /** Increments {@code counts} at the element of each of the first {@code count} positions. */
  void countElements(int[] positions, int count, int[] counts) {
    switch (width) {
      case Byte.SIZE -> {
        for (int i = 0; i < count; i++) {
          counts[bytes[positions[i]] & 0xFF]++;
        }
      }
      case Character.SIZE -> {
        for (int i = 0; i < count; i++) {
          counts[getChar(bytes, positions[i])]++;
        }
      }
      default -> {
        if (count > 0 && positions[count - 1] - positions[0] < (long) MAX_SEQUENTIAL_GAP * count) {
          for (int i = 0; i < count; i++) {
            counts[(int) get(positions[i])]++;
          }
        } else {
          countInRuns(positions, count, counts);
        }
      }
    }
  }

  private void countInRuns(int[] positions, int count, int[] counts) {
    long[] run = new long[Math.min(RUN_LENGTH, count)];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - start);
      readElements(positions, start, length, run);
      for (int i = 0; i < length; i++) {
        counts[(int) run[i]]++;
      }
    }
  }

  /**
   * Increments {@code counts} at each element of the first {@code rowCount} of {@code rows}, which
   * start at their {@code offsets}. Elements must have whole bytes.
   */
  void countLists(int[] offsets, int[] rows, int rowCount, int[] counts) {
    int elementBytes = width / Byte.SIZE;
    int[] starts = new int[Math.min(RUN_LENGTH, rowCount)];
    int[] ends = new int[starts.length];
    byte[] joined = new byte[LEADING_LIST_BYTES * starts.length];
    for (int first = 0; first < rowCount; first += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, rowCount - first);
      int excess = 0;
      for (int i = 0; i < length; i++) {
        int row = rows[first + i];
        starts[i] = offsets[row] * elementBytes;
        ends[i] = offsets[row + 1] * elementBytes;
        excess |= LEADING_LIST_BYTES - (ends[i] - starts[i]);
      }
      for (int i = 0; excess < 0 && i < length; i++) {
        int leadingEnd = starts[i] + Math.min(LEADING_LIST_BYTES, ends[i] - starts[i]);
        countRange(bytes, leadingEnd, ends[i], counts);
        ends[i] = leadingEnd;
      }
      countRange(joined, 0, joinRanges(starts, ends, length, joined), counts);
    }
  }

  /** A copy of fixed length has no unpredictable branch. The next range overwrites the excess. */
  private int joinRanges(int[] starts, int[] ends, int rangeCount, byte[] joined) {
    int byteCount = 0;
    for (int i = 0; i < rangeCount; i++) {
      int start = starts[i];
      WORDS.set(joined, byteCount, (long) WORDS.get(bytes, start));
      WORDS.set(joined, byteCount + Long.BYTES, (long) WORDS.get(bytes, start + Long.BYTES));
      byteCount += ends[i] - start;
    }
    return byteCount;
  }

  private void countRange(byte[] source, int startByte, int endByte, int[] counts) {
    switch (width) {
      case Byte.SIZE -> {
        for (int i = startByte; i < endByte; i++) {
          counts[source[i] & 0xFF]++;
        }
      }
      case Character.SIZE -> {
        for (int i = startByte; i < endByte; i += Character.BYTES) {
          counts[(char) CHARS.get(source, i)]++;
        }
      }
      default -> {
        for (int i = startByte; i < endByte; i += Integer.BYTES) {
          counts[(int) INTS.get(source, i)]++;
        }
      }
    }
  }
}
