package io.cedarline.search.sort;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;

/** What decides a document's position in a sort, on every node alike. */
public interface SortPosition {
  String id();

  long routingHash();

  /** Returns one value for each sort clause. */
  List<JsonNode> sortValues();

  /** Returns the order in which a node returns its documents for {@code sort}. */
  static <T extends SortPosition> Comparator<T> createComparator(List<SortClause> sort) {
    return (first, second) -> {
      for (int i = 0; i < sort.size(); i++) {
        SortClause clause = sort.get(i);
        int order =
            clause instanceof SortClause.DocumentOrder
                ? compareDocumentOrder(first, second)
                : SortValues.compare(clause, first.sortValues().get(i), second.sortValues().get(i));
        if (order != 0) {
          return clause.descending() ? -order : order;
        }
      }
      return compareDocumentOrder(first, second);
    };
  }

  private static int compareDocumentOrder(SortPosition first, SortPosition second) {
    int order = Long.compare(first.routingHash(), second.routingHash());
    return order != 0 ? order : SortValues.compareUtf8(first.id(), second.id());
  }
}
