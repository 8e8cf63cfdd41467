package io.cedarline.example;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.feed.FeedEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one {@code percolate} query: each listing after its event, and before it. Both
 * are in the same request if they fit, so that they meet the same version of a saved search. One
 * thread owns an instance.
 */
final class ListingBatch {
  record Alert(FeedEvent event, String reason, @Nullable BigDecimal price) {}

  private record Change(FeedEvent event, int beforeSlot) {}

  private static final int MAX_DOCUMENT_COUNT = 200;
  private static final int MAX_BYTES = 1 << 20;

  /** The limits of a search's body, less room for what encloses the documents. */
  private static final int MAX_REQUEST_TOKENS = 249_900;

  private static final int MAX_REQUEST_BYTES = 7 << 20;

  private static final int NO_SLOT = -1;
  private static final Set<String> ALERTING_OPERATIONS = Set.of("create", "update");

  private final List<JsonNode> documents = new ArrayList<>();
  private final Map<Integer, Change> changesByAfterSlot = new HashMap<>();
  private long byteCount;
  private long tokenCount;

  /** Returns false if {@code event} needs another batch. An empty batch takes any event. */
  boolean tryAddEvent(FeedEvent event) {
    if (!ALERTING_OPERATIONS.contains(event.operation())) {
      return true;
    }
    JsonNode json = event.parseJson();
    int addedTokenCount = Listings.countTokens(json);
    if (!documents.isEmpty()
        && (documents.size() + 2 > MAX_DOCUMENT_COUNT
            || byteCount + event.json().length > MAX_BYTES
            || tokenCount + addedTokenCount > MAX_REQUEST_TOKENS)) {
      return false;
    }
    int beforeSlot = json.hasNonNull("before") ? addDocument(json.path("before")) : NO_SLOT;
    changesByAfterSlot.put(addDocument(json.path("after")), new Change(event, beforeSlot));
    byteCount += event.json().length;
    tokenCount += addedTokenCount;
    return true;
  }

  private int addDocument(JsonNode document) {
    documents.add(Listings.limitDepth(document));
    return documents.size() - 1;
  }

  /** Returns whether this batch is one change whose two documents do not fit one request. */
  boolean needsTwoRequests() {
    return documents.size() == 2
        && (byteCount > MAX_REQUEST_BYTES || tokenCount > MAX_REQUEST_TOKENS);
  }

  List<JsonNode> getDocuments() {
    return documents;
  }

  /** Returns the alerts of a saved search that matches the documents at {@code slots}. */
  List<Alert> findAlerts(Set<Integer> slots) {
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
    return Listings.findPrice(documents.get(slot));
  }

  private static boolean isLower(@Nullable BigDecimal price, @Nullable BigDecimal previousPrice) {
    return price != null && previousPrice != null && price.compareTo(previousPrice) < 0;
  }
}
