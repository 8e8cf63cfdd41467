package io.cedarline.common.id;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The routing hashes from {@code start} (inclusive) to {@code end} (exclusive). Never empty. */
public record HashRange(long start, long end) implements Comparable<HashRange> {
  /** Routing hashes are unsigned 32-bit integers. */
  public static final long HASH_COUNT = 1L << 32;

  public static final HashRange ALL = new HashRange(0, HASH_COUNT);

  public HashRange {
    if (!isValid(start, end)) {
      throw new IllegalArgumentException("invalid hash range: start=" + start + ", end=" + end);
    }
  }

  private static boolean isValid(long start, long end) {
    return start >= 0 && start < end && end <= HASH_COUNT;
  }

  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static HashRange parse(String text) {
    if (text.length() != 17 || text.charAt(8) != '-') {
      throw new IllegalArgumentException("invalid hash range [" + text + "]");
    }
    return new HashRange(
        HexFormat.fromHexDigitsToLong(text, 0, 8), HexFormat.fromHexDigitsToLong(text, 9, 17) + 1);
  }

  public static HashRange read(BinaryReader input) {
    long start = input.readVarLong();
    long end = input.readVarLong();
    if (!isValid(start, end)) {
      throw new CorruptDataException("invalid hash range: start=" + start + ", end=" + end);
    }
    return new HashRange(start, end);
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(start).writeVarLong(end);
  }

  public boolean contains(long hash) {
    return hash >= start && hash < end;
  }

  public boolean contains(HashRange other) {
    return other.start >= start && other.end <= end;
  }

  public boolean overlaps(HashRange other) {
    return start < other.end && other.start < end;
  }

  public Optional<HashRange> intersect(HashRange other) {
    return overlaps(other)
        ? Optional.of(new HashRange(Math.max(start, other.start), Math.min(end, other.end)))
        : Optional.empty();
  }

  public long size() {
    return end - start;
  }

  /** Returns {@code count} adjacent ranges of nearly equal size that cover this one, in order. */
  public List<HashRange> divide(int count) {
    List<HashRange> parts = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      parts.add(new HashRange(start + size() * i / count, start + size() * (i + 1) / count));
    }
    return List.copyOf(parts);
  }

  /** Orders by start; of two ranges with one start, the wider comes first. */
  @Override
  public int compareTo(HashRange other) {
    return start != other.start ? Long.compare(start, other.start) : Long.compare(other.end, end);
  }

  /** Returns the first and last hash in hexadecimal, such as {@code 00000000-7fffffff}. */
  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits((int) start)
        + "-"
        + HexFormat.of().toHexDigits((int) (end - 1));
  }
}
