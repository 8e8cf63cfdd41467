package io.cedarline.common.id;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;

/**
 * Maps hash ranges to feed positions. A position is the next sequence number to deliver for the
 * documents in that range. Entries are sorted and disjoint, and may leave gaps.
 */
public record RangePositions(List<Entry> entries) {
  public static final RangePositions EMPTY = new RangePositions(List.of());

  /** The position of every hash in {@code range}. */
  public record Entry(HashRange range, long position) {}

  /** Joins adjacent entries of equal position, so that equal maps have equal entries. */
  public RangePositions {
    List<Entry> joined = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      Entry previous = joined.isEmpty() ? null : joined.getLast();
      if (entry.position < 0 || (previous != null && previous.range.end() > entry.range.start())) {
        throw new IllegalArgumentException("negative, overlapping or unsorted position: " + entry);
      }
      if (previous != null
          && previous.range.end() == entry.range.start()
          && previous.position == entry.position) {
        HashRange union = new HashRange(previous.range.start(), entry.range.end());
        joined.set(joined.size() - 1, new Entry(union, entry.position));
      } else {
        joined.add(entry);
      }
    }
    entries = List.copyOf(joined);
  }

  public static RangePositions of(HashRange range, long position) {
    return new RangePositions(List.of(new Entry(range, position)));
  }

  public static RangePositions read(BinaryReader input) {
    List<Entry> entries = input.readList(in -> new Entry(HashRange.read(in), in.readVarLong()));
    try {
      return new RangePositions(entries);
    } catch (IllegalArgumentException e) {
      throw new CorruptDataException("invalid range positions", e);
    }
  }

  public void write(BinaryWriter output) {
    output.writeList(
        entries,
        (entry, out) -> {
          entry.range.write(out);
          out.writeVarLong(entry.position);
        });
  }

  /** Returns the position of {@code hash}, or empty if it lies in a gap. */
  public OptionalLong findPosition(long hash) {
    int low = 0;
    int high = entries.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Entry entry = entries.get(middle);
      if (hash < entry.range.start()) {
        high = middle - 1;
      } else if (hash >= entry.range.end()) {
        low = middle + 1;
      } else {
        return OptionalLong.of(entry.position);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the lowest position, or empty if there is no entry. */
  public OptionalLong findMinimum() {
    return entries.stream().mapToLong(Entry::position).min();
  }

  /** Returns the highest position, or empty if there is no entry. */
  public OptionalLong findMaximum() {
    return entries.stream().mapToLong(Entry::position).max();
  }

  /** Returns whether every hash in {@code range} has a position. */
  public boolean covers(HashRange range) {
    return restrictTo(range).entries.stream().mapToLong(entry -> entry.range.size()).sum()
        == range.size();
  }

  /** Returns the part of this map that lies inside {@code range}. */
  public RangePositions restrictTo(HashRange range) {
    List<Entry> inside = new ArrayList<>();
    for (Entry entry : entries) {
      entry.range.intersect(range).ifPresent(part -> inside.add(new Entry(part, entry.position)));
    }
    return new RangePositions(inside);
  }

  /** Returns the union of both maps, with the higher position wherever both have one. */
  public RangePositions mergeByMaximum(RangePositions other) {
    return merge(other, Math::max);
  }

  /** Returns the union of both maps, with the lower position wherever both have one. */
  public RangePositions mergeByMinimum(RangePositions other) {
    return merge(other, Math::min).fillGaps(mergeByMaximum(other));
  }

  /** Returns the union of both maps, with this map's position wherever both have one. */
  public RangePositions fillGaps(RangePositions defaults) {
    return merge(defaults, (own, fallback) -> own >= 0 ? own : fallback);
  }

  /** {@code selector} receives -1 for a map that has a gap. */
  private RangePositions merge(RangePositions other, LongBinaryOperator selector) {
    List<Entry> all = new ArrayList<>(entries);
    all.addAll(other.entries);
    List<Long> bounds =
        all.stream()
            .<Long>mapMulti(
                (entry, sink) -> {
                  sink.accept(entry.range.start());
                  sink.accept(entry.range.end());
                })
            .distinct()
            .sorted(Comparator.naturalOrder())
            .toList();
    List<Entry> merged = new ArrayList<>();
    for (int i = 0; i + 1 < bounds.size(); i++) {
      long start = bounds.get(i);
      long position =
          selector.applyAsLong(
              findPosition(start).orElse(-1), other.findPosition(start).orElse(-1));
      if (position >= 0) {
        merged.add(new Entry(new HashRange(start, bounds.get(i + 1)), position));
      }
    }
    return new RangePositions(merged);
  }
}
