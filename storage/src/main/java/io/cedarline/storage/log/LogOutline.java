package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What Raft needs to know about a log without reading entries: its bounds, and the indices at which
 * the term or the membership changes. Not thread-safe.
 *
 * <p>Layout: first index, last index, the list of (index, term), the list of (index, membership).
 */
final class LogOutline {
  /** Both maps always have a key below {@code firstIndex}. */
  private final NavigableMap<Long, Long> terms;

  private final NavigableMap<Long, Membership> memberships;
  private long firstIndex;
  private long lastIndex;

  private LogOutline(
      long firstIndex, long lastIndex, Map<Long, Long> terms, Map<Long, Membership> memberships) {
    this.firstIndex = firstIndex;
    this.lastIndex = lastIndex;
    this.terms = new TreeMap<>(terms);
    this.memberships = new TreeMap<>(memberships);
  }

  static LogOutline createEmpty(Membership membership) {
    return new LogOutline(1, 0, Map.of(0L, 0L), Map.of(0L, membership));
  }

  static LogOutline read(BinaryReader input) {
    LogOutline outline =
        new LogOutline(
            input.readVarLong(),
            input.readVarLong(),
            readChanges(input, BinaryReader::readVarLong),
            readChanges(input, Membership::read));
    if (outline.firstIndex < 1
        || outline.lastIndex < outline.firstIndex - 1
        || outline.terms.lowerKey(outline.firstIndex) == null
        || outline.memberships.lowerKey(outline.firstIndex) == null) {
      throw new CorruptDataException("invalid outline of a log with " + outline);
    }
    return outline;
  }

  private static <T> Map<Long, T> readChanges(
      BinaryReader input, Function<BinaryReader, T> decoder) {
    Map<Long, T> changes = new TreeMap<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      changes.put(input.readVarLong(), decoder.apply(input));
    }
    return changes;
  }

  void write(BinaryWriter output) {
    output.writeVarLong(firstIndex).writeVarLong(lastIndex);
    writeChanges(output, terms, (term, target) -> target.writeVarLong(term));
    writeChanges(output, memberships, Membership::write);
  }

  private static <T> void writeChanges(
      BinaryWriter output, Map<Long, T> changes, BiConsumer<T, BinaryWriter> encoder) {
    output.writeVarLong(changes.size());
    changes.forEach((index, value) -> encoder.accept(value, output.writeVarLong(index)));
  }

  LogOutline copy() {
    return new LogOutline(firstIndex, lastIndex, terms, memberships);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getTerm(long index) {
    requireIndex("index", index, 0);
    return Objects.requireNonNull(terms.floorEntry(index)).getValue();
  }

  NavigableMap<Long, Membership> copyMemberships() {
    return new TreeMap<>(memberships);
  }

  /** Checks that {@code index - offset} is from {@code firstIndex - 1} to {@code lastIndex}. */
  void requireIndex(String name, long index, int offset) {
    if (index - offset < firstIndex - 1 || index - offset > lastIndex) {
      throw new IllegalArgumentException(name + " " + index + " is outside a log with " + this);
    }
  }

  void append(LogEntry entry) {
    lastIndex = entry.index();
    if (entry.term() != Objects.requireNonNull(terms.lastEntry()).getValue()) {
      terms.put(lastIndex, entry.term());
    }
    if (entry.payload() instanceof LogEntry.MembershipChange change) {
      memberships.put(lastIndex, change.membership());
    }
  }

  void truncateSuffix(long newLastIndex) {
    requireIndex("the new last index", newLastIndex, 0);
    lastIndex = newLastIndex;
    terms.tailMap(newLastIndex, false).clear();
    memberships.tailMap(newLastIndex, false).clear();
  }

  void trimPrefix(long newFirstIndex) {
    requireIndex("the new first index", newFirstIndex, 1);
    firstIndex = newFirstIndex;
    terms.headMap(terms.lowerKey(newFirstIndex), false).clear();
    memberships.headMap(memberships.lowerKey(newFirstIndex), false).clear();
  }

  @Override
  public String toString() {
    return "firstIndex=" + firstIndex + ", lastIndex=" + lastIndex;
  }
}
