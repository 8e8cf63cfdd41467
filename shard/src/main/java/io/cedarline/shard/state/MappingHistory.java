package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.search.mapping.IndexSchema;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replaced definitions of the active generation that index a source differently from their
 * successors, oldest first. A replica that rebuilds its search index uses them, so that it matches
 * the replicas that indexed each document when it was written.
 */
public record MappingHistory(List<Period> periods) {
  public static final MappingHistory EMPTY = new MappingHistory(List.of());

  /** {@code definition} indexes the documents with sequence numbers below {@code endSequence}. */
  public record Period(long endSequence, IndexDefinition definition) {
    private static Period read(BinaryReader input) {
      return new Period(input.readVarLong(), IndexDefinition.read(input));
    }

    private void write(BinaryWriter output) {
      definition.write(output.writeVarLong(endSequence));
    }
  }

  static MappingHistory read(BinaryReader input) {
    return new MappingHistory(input.readList(Period::read));
  }

  void write(BinaryWriter output) {
    output.writeList(periods, Period::write);
  }

  MappingHistory recordChange(IndexDefinition previous, IndexDefinition next, long nextSequence) {
    long startSequence = periods.isEmpty() ? 0 : periods.getLast().endSequence;
    if (startSequence == nextSequence
        || !IndexSchema.of(next).changesIndexingOf(IndexSchema.of(previous))) {
      return this;
    }
    return new MappingHistory(
        Stream.concat(periods.stream(), Stream.of(new Period(nextSequence, previous))).toList());
  }

  /** Returns the schema that indexes the document written at {@code sequence}. */
  public IndexSchema selectSchema(long sequence, IndexSchema latest) {
    for (Period period : periods) {
      if (sequence < period.endSequence
          && period.definition.generation() == latest.getDefinition().generation()) {
        return IndexSchema.of(period.definition);
      }
    }
    return latest;
  }
}
