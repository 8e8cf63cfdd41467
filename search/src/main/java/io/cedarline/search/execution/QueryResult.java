package io.cedarline.search.execution;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node found.
 *
 * @param matchCount exact if at most the request's {@code totalHitsLimit}, or else a lower bound
 * @param maxScore NaN if there is no hit or the request does not ask for it
 * @param hits the best {@code from + size} hits, in order
 * @param aggregations the partial result of the request's aggregations, if it has any
 * @param timedOut whether some documents were not searched
 */
public record QueryResult(
    long matchCount,
    float maxScore,
    List<Hit> hits,
    byte @Nullable [] aggregations,
    boolean timedOut) {
  public static final QueryResult EMPTY = new QueryResult(0, Float.NaN, List.of(), null, false);

  public static QueryResult read(BinaryReader input) {
    return new QueryResult(
        input.readVarLong(),
        Float.intBitsToFloat(input.readInt()),
        input.readList(Hit::read),
        input.readNullableBytes(),
        input.readBoolean());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(matchCount).writeInt(Float.floatToIntBits(maxScore));
    output.writeList(hits, Hit::write).writeNullableBytes(aggregations).writeBoolean(timedOut);
  }
}
