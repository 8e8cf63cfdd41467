package io.cedarline.example;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.feed.FeedEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one {@code percolate} query: each listing after its event, and before it. Both
 * are in the same request, so they meet the same version of a saved search. One thread owns an
 * instance.
 */
final class ListingBatch {
  record Alert(FeedEvent event, String reason, @Nullable BigDecimal price) {}

  private record Change(FeedEvent event, int beforeSlot) {}

  private static final int MAX_DOCUMENT_COUNT = 200;
  private static final int MAX_BYTES = 1 << 20;
  private static final int NO_SLOT = -1;
  private static final Set<String> ALERTING_OPERATIONS = Set.of("create", "update");

  private final List<JsonNode> documents = new ArrayList<>();
  private final Map<Integer, Change> changesByAfterSlot = new HashMap<>();
  private long byteCount;

  boolean hasCapacityFor(FeedEvent event) {
    return documents.size() + 2 <= MAX_DOCUMENT_COUNT
        && byteCount + event.json().length <= MAX_BYTES;
  }

  void addEvent(FeedEvent event) {
    if (ALERTING_OPERATIONS.contains(event.operation())) {
      JsonNode json = event.parseJson();
      int beforeSlot = json.hasNonNull("before") ? addDocument(json.path("before")) : NO_SLOT;
      changesByAfterSlot.put(addDocument(json.path("after")), new Change(event, beforeSlot));
      byteCount += event.json().length;
    }
  }

  private int addDocument(JsonNode document) {
    documents.add(document);
    return documents.size() - 1;
  }

  List<JsonNode> getDocuments() {
    return documents;
  }

  /** Returns the alerts of a saved search that matches the documents at {@code matchedSlots}. */
  List<Alert> findAlerts(JsonNode matchedSlots) {
    Set<Integer> slots = new TreeSet<>();
    matchedSlots.forEach(slot -> slots.add(slot.asInt()));
    List<Alert> alerts = new ArrayList<>();
    for (int slot : slots) {
      Change change = changesByAfterSlot.get(slot);
      if (change == null) {
        continue;
      }
      BigDecimal price = findPrice(slot);
      if (!slots.contains(change.beforeSlot())) {
        alerts.add(new Alert(change.event(), "new_match", price));
      } else if (isLower(price, findPrice(change.beforeSlot()))) {
        alerts.add(new Alert(change.event(), "price_drop", price));
      }
    }
    return alerts;
  }

  private @Nullable BigDecimal findPrice(int slot) {
    JsonNode price = documents.get(slot).path("price");
    return price.isNumber() ? price.decimalValue() : null;
  }

  private static boolean isLower(@Nullable BigDecimal price, @Nullable BigDecimal previousPrice) {
    return price != null && previousPrice != null && price.compareTo(previousPrice) < 0;
  }
}
