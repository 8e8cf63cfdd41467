package io.cedarline.example;

import io.cedarline.client.CedarlineClient;
import io.cedarline.client.feed.FeedProcessor;
import io.cedarline.client.feed.ReadOptions;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** Appends a row to {@code price_history} for each event of a pull consumer, until it is killed. */
public final class PriceHistory {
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
      PriceHistoryStore store = PriceHistoryStore.open(database, consumer);
      new FeedProcessor(client.getConsumer(consumer), ReadOptions.DEFAULT).run(store);
    }
  }
}
