package io.cedarline.example;

import io.cedarline.client.CedarlineClient;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedProcessor;
import io.cedarline.client.feed.ReadOptions;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** Appends a row to {@code price_history} for each event of a pull consumer, until it is killed. */
public final class PriceHistory {
  private static final String TABLE =
      "price_history (listing_id TEXT NOT NULL, seq_no BIGINT NOT NULL, price NUMERIC)";

  private PriceHistory() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, SQLException {
    if (arguments.length != 3) {
      System.err.println("Usage: PriceHistory NODE_URL[,NODE_URL...] CONSUMER JDBC_URL");
      System.exit(2);
    }
    List<URI> urls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    String consumer = arguments[1];
    CedarlineClient client = CedarlineClient.create(urls);
    try (Connection database = DriverManager.getConnection(arguments[2])) {
      SqlFeedStore store = SqlFeedStore.open(database, consumer, TABLE, PriceHistory::insertPrices);
      new FeedProcessor(client.getConsumer(consumer), ReadOptions.DEFAULT).run(store);
    }
  }

  /** The price is null for a delete, and for a listing without a numeric price. */
  private static void insertPrices(Connection database, FeedPage page) throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO price_history VALUES (?, ?, ?)")) {
      for (FeedEvent event : page.events()) {
        if (event.documentId() != null) {
          insert.setString(1, event.documentId());
          insert.setLong(2, event.seqNo());
          insert.setBigDecimal(3, Listings.findPrice(event.parseJson().path("after")));
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }
}
