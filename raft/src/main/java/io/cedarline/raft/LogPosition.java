package io.cedarline.raft;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/**
 * The term and index of an entry. Of two logs, the more up-to-date ends at the greater position.
 */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position before the first entry, which every log holds. */
  public static final LogPosition START = new LogPosition(0, 0);

  public static LogPosition read(BinaryReader input) {
    return new LogPosition(input.readVarLong(), input.readVarLong());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(term).writeVarLong(index);
  }

  @Override
  public int compareTo(LogPosition other) {
    int order = Long.compare(term, other.term);
    return order != 0 ? order : Long.compare(index, other.index);
  }
}
