package io.cedarline.example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.feed.FeedPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Percolates the listings of each page against the field {@code query} of the saved searches. */
final class AlertWriter implements SqlFeedStore.PageWriter {
  static final String TABLE =
      "alerts (search_id TEXT NOT NULL, listing_id TEXT NOT NULL, event_id TEXT NOT NULL,"
          + " reason TEXT NOT NULL, price NUMERIC)";

  /** Receives a saved search, and the slots of the documents that it matches. */
  private interface MatchVisitor {
    void visitMatch(String searchId, Set<Integer> slots) throws SQLException;
  }

  private static final int HITS_PER_PAGE = 5000;

  private final CedarlineClient client;
  private final String savedSearchIndex;

  AlertWriter(CedarlineClient client, String savedSearchIndex) {
    this.client = client;
    this.savedSearchIndex = savedSearchIndex;
  }

  @Override
  public void insertRows(Connection database, FeedPage page) throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO alerts VALUES (?, ?, ?, ?, ?)")) {
      ListingBatch batch = new ListingBatch();
      for (FeedEvent event : page.events()) {
        while (!batch.tryAddEvent(event)) {
          insertAlerts(insert, batch);
          batch = new ListingBatch();
        }
      }
      insertAlerts(insert, batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void insertAlerts(PreparedStatement insert, ListingBatch batch)
      throws IOException, SQLException {
    MatchVisitor writer =
        (searchId, slots) -> {
          for (ListingBatch.Alert alert : batch.findAlerts(slots)) {
            insert.setString(1, searchId);
            insert.setString(2, alert.event().documentId());
            insert.setString(3, alert.event().eventId());
            insert.setString(4, alert.reason());
            insert.setBigDecimal(5, alert.price());
            insert.addBatch();
          }
          insert.executeBatch();
        };
    List<JsonNode> documents = batch.getDocuments();
    if (batch.needsTwoRequests()) {
      Set<String> earlierMatches = new HashSet<>();
      visitMatches(documents.subList(0, 1), (searchId, _) -> earlierMatches.add(searchId));
      visitMatches(
          documents.subList(1, 2),
          (searchId, _) ->
              writer.visitMatch(
                  searchId, earlierMatches.contains(searchId) ? Set.of(0, 1) : Set.of(1)));
    } else if (!documents.isEmpty()) {
      visitMatches(documents, writer);
    }
  }

  /**
   * The order {@code _doc} depends only on ids, so each saved search is on one page even if it is
   * edited meanwhile, or another replica answers. No point in time is needed.
   */
  private void visitMatches(List<JsonNode> documents, MatchVisitor visitor)
      throws IOException, SQLException {
    ObjectNode request = JsonNodeFactory.instance.objectNode();
    request.put("size", HITS_PER_PAGE).put("sort", "_doc");
    request.put("_source", false).put("track_total_hits", false);
    request
        .withObject("/query/constant_score/filter/percolate")
        .put("field", "query")
        .putArray("documents")
        .addAll(documents);
    JsonNode hits;
    do {
      hits = fetchHits(request);
      for (JsonNode hit : hits) {
        Set<Integer> slots = new TreeSet<>();
        hit.at("/fields/_percolator_document_slot").forEach(slot -> slots.add(slot.asInt()));
        visitor.visitMatch(hit.path("_id").asText(), slots);
        request.set("search_after", hit.path("sort"));
      }
    } while (hits.size() == HITS_PER_PAGE);
  }

  private JsonNode fetchHits(ObjectNode request) throws IOException {
    JsonNode response = client.search(savedSearchIndex, request.toString()).body();
    if (response.path("timed_out").asBoolean()) {
      throw new IOException("a search of [" + savedSearchIndex + "] timed out with partial hits");
    }
    return response.at("/hits/hits");
  }
}
