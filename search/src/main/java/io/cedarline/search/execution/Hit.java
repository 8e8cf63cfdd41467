package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.search.sort.SortClause;
import io.cedarline.search.sort.SortValues;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A matching document.
 *
 * @param score NaN if the request neither sorts by nor tracks scores
 * @param sortValues one value for each sort clause
 * @param targetIndex the index of the {@link SearchTarget} that holds the document
 * @param collapseKey null unless the request collapses; JSON null for a document without the field
 */
public record Hit(
    String id,
    long routingHash,
    float score,
    List<JsonNode> sortValues,
    int targetIndex,
    @Nullable JsonNode collapseKey) {

  /** Returns the order in which a node returns its hits for {@code sort}. */
  public static Comparator<Hit> createComparator(List<SortClause> sort) {
    return (first, second) -> {
      for (int i = 0; i < sort.size(); i++) {
        SortClause clause = sort.get(i);
        int order =
            clause instanceof SortClause.DocumentOrder
                ? compareDocumentOrder(first, second)
                : SortValues.compare(clause, first.sortValues.get(i), second.sortValues.get(i));
        if (order != 0) {
          return clause.descending() ? -order : order;
        }
      }
      return compareDocumentOrder(first, second);
    };
  }

  private static int compareDocumentOrder(Hit first, Hit second) {
    int order = Long.compare(first.routingHash, second.routingHash);
    return order != 0 ? order : SortValues.compareUtf8(first.id, second.id);
  }

  public static Hit read(BinaryReader input) {
    return new Hit(
        input.readString(),
        Integer.toUnsignedLong(input.readInt()),
        Float.intBitsToFloat(input.readInt()),
        input.readList(SortValues::read),
        input.readVarInt(),
        input.readNullable(SortValues::read));
  }

  public void write(BinaryWriter output) {
    output.writeString(id).writeInt((int) routingHash).writeInt(Float.floatToIntBits(score));
    output.writeList(sortValues, SortValues::write).writeVarLong(targetIndex);
    output.writeNullable(collapseKey, SortValues::write);
  }
}
