package io.cedarline.example;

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
 * Stores each page's rows and its cursor in one transaction. The output table needs no unique
 * constraint: the cursor alone keeps a row from being written twice. One thread owns an instance.
 */
final class SqlFeedStore implements FeedStore<SQLException> {
  /** Inserts the output of a page, inside the transaction that moves the cursor. */
  interface PageWriter {
    void insertRows(Connection database, FeedPage page) throws SQLException;
  }

  /** Stands for "no page yet", because SQL's null is not equal to itself. */
  private static final String INITIAL_CURSOR = "";

  private final Connection database;
  private final String consumer;
  private final PageWriter writer;

  private SqlFeedStore(Connection database, String consumer, PageWriter writer) {
    this.database = database;
    this.consumer = consumer;
    this.writer = writer;
  }

  /** {@code outputTable} is the name and the columns of the table that {@code writer} fills. */
  static SqlFeedStore open(
      Connection database, String consumer, String outputTable, PageWriter writer)
      throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(
          "CREATE TABLE IF NOT EXISTS feed_cursor"
              + " (consumer TEXT PRIMARY KEY, cursor_text TEXT NOT NULL)");
      statement.execute("CREATE TABLE IF NOT EXISTS " + outputTable);
    }
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO feed_cursor VALUES (?, ?) ON CONFLICT DO NOTHING")) {
      insert.setString(1, consumer);
      insert.setString(2, INITIAL_CURSOR);
      insert.executeUpdate();
    }
    database.setAutoCommit(false);
    return new SqlFeedStore(database, consumer, writer);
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
      writer.insertRows(database, page);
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
}
