package io.cedarline.example;

import io.cedarline.client.CedarlineClient;
import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedProcessor;
import io.cedarline.client.feed.ReadOptions;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Appends a row to {@code alerts} for each new match and price drop, until it is killed. */
public final class SavedSearchAlerts {
  /** How long an outage of the saved searches may last before the process exits. */
  private static final Duration SEARCH_RETRY_TIMEOUT = Duration.ofDays(1);

  private SavedSearchAlerts() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, SQLException {
    if (arguments.length != 4) {
      System.err.println(
          "Usage: SavedSearchAlerts NODE_URL[,NODE_URL...] CONSUMER SAVED_SEARCH_INDEX JDBC_URL");
      System.exit(2);
    }
    List<URI> urls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    CedarlineClient client = CedarlineClient.create(urls);
    FeedConsumer consumer = client.getConsumer(arguments[1]);
    if (!consumer.fetchStatus().path("include_before").asBoolean()) {
      System.err.printf(
          "Consumer [%s] needs [include_before], to tell a new match from an edit of an old one.%n",
          consumer.getName());
      System.exit(2);
    }
    AlertWriter writer =
        new AlertWriter(
            client.withRetryPolicy(RetryPolicy.withTimeout(SEARCH_RETRY_TIMEOUT)), arguments[2]);
    try (Connection database = DriverManager.getConnection(arguments[3])) {
      new FeedProcessor(consumer, ReadOptions.DEFAULT)
          .run(SqlFeedStore.open(database, consumer.getName(), AlertWriter.TABLE, writer));
    }
  }
}
