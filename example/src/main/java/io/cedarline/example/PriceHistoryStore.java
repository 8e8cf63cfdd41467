package io.cedarline.example;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedStore;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores each page's rows and its cursor in one transaction. {@code price_history} has no unique
 * constraint: the cursor alone keeps a row from being written twice. One thread owns an instance.
 */
final class PriceHistoryStore implements FeedStore<SQLException> {
  /** Stands for "no page yet", because SQL's null is not equal to itself. */
  private static final String INITIAL_CURSOR = "";

  private final Connection database;
  private final String consumer;

  private PriceHistoryStore(Connection database, String consumer) {
    this.database = database;
    this.consumer = consumer;
  }

  static PriceHistoryStore open(Connection database, String consumer) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(
          "CREATE TABLE IF NOT EXISTS feed_cursor"
              + " (consumer TEXT PRIMARY KEY, cursor_text TEXT NOT NULL)");
      statement.execute(
          "CREATE TABLE IF NOT EXISTS price_history"
              + " (listing_id TEXT NOT NULL, seq_no BIGINT NOT NULL, price NUMERIC)");
    }
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO feed_cursor VALUES (?, ?) ON CONFLICT DO NOTHING")) {
      insert.setString(1, consumer);
      insert.setString(2, INITIAL_CURSOR);
      insert.executeUpdate();
    }
    database.setAutoCommit(false);
    return new PriceHistoryStore(database, consumer);
  }

  @Override
  public @Nullable String loadCursor() throws SQLException {
    try (PreparedStatement select =
        database.prepareStatement("SELECT cursor_text FROM feed_cursor WHERE consumer = ?")) {
      select.setString(1, consumer);
      try (ResultSet row = select.executeQuery()) {
        row.next();
        String cursor = row.getString(1);
        return cursor.equals(INITIAL_CURSOR) ? null : cursor;
      }
    } finally {
      database.rollback();
    }
  }

  @Override
  public void storePage(FeedPage page) throws SQLException {
    try {
      advanceCursor(page);
      insertPrices(page);
      database.commit();
    } catch (SQLException | RuntimeException e) {
      database.rollback();
      throw e;
    }
  }

  /** The condition on the old value fences any other process that reads the same consumer. */
  private void advanceCursor(FeedPage page) throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement(
            "UPDATE feed_cursor SET cursor_text = ? WHERE consumer = ? AND cursor_text = ?")) {
      update.setString(1, page.endCursor());
      update.setString(2, consumer);
      update.setString(3, Objects.requireNonNullElse(page.startCursor(), INITIAL_CURSOR));
      if (update.executeUpdate() != 1) {
        throw new SQLException(
            "another process has moved the cursor of consumer [" + consumer + "]");
      }
    }
  }

  /** The price is null for a delete, and for a listing without a numeric price. */
  private void insertPrices(FeedPage page) throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO price_history VALUES (?, ?, ?)")) {
      for (FeedEvent event : page.events()) {
        if (event.documentId() != null) {
          JsonNode price = event.parseJson().at("/after/price");
          insert.setString(1, event.documentId());
          insert.setLong(2, event.seqNo());
          insert.setBigDecimal(3, price.isNumber() ? price.decimalValue() : null);
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }
}
