package io.cedarline.shard.consumer;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.List;

/**
 * Where a consumer's feed begins. It maps to JSON.
 *
 * @param value epoch milliseconds for {@code TIME}, a sequence number for {@code SEQUENCE}, and
 *     otherwise 0
 */
public record ConsumerStart(Kind kind, long value) {
  public static final ConsumerStart NOW = new ConsumerStart(Kind.NOW, 0);
  public static final ConsumerStart EARLIEST = new ConsumerStart(Kind.EARLIEST, 0);
  public static final ConsumerStart SNAPSHOT = new ConsumerStart(Kind.SNAPSHOT, 0);

  /**
   * The stored form is the position, so only append. Format version 1 stored the first two as a
   * boolean.
   */
  public enum Kind {
    /** At the next event. */
    NOW,
    /** At the trim floor. */
    EARLIEST,
    /** At the next event, with a copy of each document that exists before it. */
    SNAPSHOT,
    /** At the first event that was logged at or after a time. */
    TIME,
    /** What a shard leader resolves {@code TIME} to, before it logs the consumer. */
    SEQUENCE;

    private boolean hasValue() {
      return this == TIME || this == SEQUENCE;
    }
  }

  public static ConsumerStart ofTime(long epochMillis) {
    return new ConsumerStart(Kind.TIME, epochMillis);
  }

  public static ConsumerStart ofSequence(long sequence) {
    return new ConsumerStart(Kind.SEQUENCE, sequence);
  }

  /** Reads the JSON form that format version 1 of the metadata has. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ConsumerStart fromBoolean(boolean startsAtEarliest) {
    return startsAtEarliest ? EARLIEST : NOW;
  }

  static ConsumerStart read(BinaryReader input) {
    int tag = input.readByte();
    if (tag >= Kind.values().length) {
      throw new CorruptDataException("unknown consumer start tag " + tag);
    }
    Kind kind = Kind.values()[tag];
    return new ConsumerStart(kind, kind.hasValue() ? input.readVarLong() : 0);
  }

  void write(BinaryWriter output) {
    output.writeByte(List.of(Kind.values()).indexOf(kind));
    if (kind.hasValue()) {
      output.writeVarLong(value);
    }
  }
}
