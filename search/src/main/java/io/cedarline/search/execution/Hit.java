package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.search.sort.SortClause;
import io.cedarline.search.sort.SortPosition;
import io.cedarline.search.sort.SortValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A matching document.
 *
 * @param score NaN if the request neither sorts by nor tracks scores
 * @param sortValues one value for each sort clause
 * @param targetIndex the index of the {@link SearchTarget} that holds the document
 * @param document its number in the reader of that target
 * @param collapseKey null unless the request collapses; JSON null for a document without the field
 */
public record Hit(
    String id,
    long routingHash,
    float score,
    List<JsonNode> sortValues,
    int targetIndex,
    int document,
    @Nullable JsonNode collapseKey)
    implements SortPosition {

  private static final int BYTES_PER_HIT = 128;
  private static final int BYTES_PER_VALUE = 48;

  /** Returns the order in which a node returns its hits for {@code sort}. */
  public static Comparator<Hit> createComparator(List<SortClause> sort) {
    return SortPosition.createComparator(sort);
  }

  public static Hit read(BinaryReader input) {
    return new Hit(
        input.readString(),
        Integer.toUnsignedLong(input.readInt()),
        Float.intBitsToFloat(input.readInt()),
        input.readList(SortValues::read),
        input.readVarInt(),
        input.readVarInt(),
        input.readNullable(SortValues::read));
  }

  public void write(BinaryWriter output) {
    output.writeString(id).writeInt((int) routingHash).writeInt(Float.floatToIntBits(score));
    output
        .writeList(sortValues, SortValues::write)
        .writeVarLong(targetIndex)
        .writeVarLong(document);
    output.writeNullable(collapseKey, SortValues::write);
  }

  /** Returns this hit of a sort by relevance with another score. */
  Hit withScore(float newScore) {
    return new Hit(
        id,
        routingHash,
        newScore,
        List.of(FloatNode.valueOf(newScore)),
        targetIndex,
        document,
        collapseKey);
  }

  /** Returns this hit with {@code indexName} as a further sort value, which breaks a tie. */
  public Hit withTieBreaker(String indexName) {
    List<JsonNode> values = new ArrayList<>(sortValues);
    values.add(TextNode.valueOf(indexName));
    return new Hit(id, routingHash, score, values, targetIndex, document, collapseKey);
  }

  Hit withTargetIndex(int newIndex) {
    return new Hit(id, routingHash, score, sortValues, newIndex, document, collapseKey);
  }

  public long estimateHeapBytes() {
    long byteCount =
        BYTES_PER_HIT + id.length() + (collapseKey == null ? 0 : estimateValueBytes(collapseKey));
    for (JsonNode value : sortValues) {
      byteCount += estimateValueBytes(value);
    }
    return byteCount;
  }

  private static long estimateValueBytes(JsonNode value) {
    return BYTES_PER_VALUE + (value.isTextual() ? 2L * value.textValue().length() : 0);
  }
}
