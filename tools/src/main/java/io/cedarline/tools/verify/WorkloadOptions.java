package io.cedarline.tools.verify;

import io.cedarline.launcher.support.DurationConverter;
import io.cedarline.tools.verify.client.Client;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that shape the traffic, as a picocli mixin. */
final class WorkloadOptions {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "How long clients write. The final checks follow.")
  Duration duration;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the requests and the faults.")
  long seed = 1;

  @Option(names = "--documents", paramLabel = "N", description = "Documents that clients edit.")
  int documentCount = 50_000;

  @Option(names = "--clients", paramLabel = "N", description = "Clients that send bulks.")
  int bulkClientCount = 8;

  @Option(names = "--rate", paramLabel = "N", description = "The most bulk items per second.")
  int maxWriteRate = 100_000;

  @Option(
      names = "--max-shards",
      paramLabel = "N",
      description = "The index starts with 2 shards, and doubles up to this number.")
  int maxShardCount = 16;

  @Option(
      names = "--search-replicas",
      paramLabel = "N",
      description = "The index's number_of_search_replicas.")
  int searchReplicaCount;

  void validate() {
    if (documentCount < Client.MAX_BATCH_SIZE) {
      throw new IllegalArgumentException(
          "--documents is " + documentCount + ", but must be at least " + Client.MAX_BATCH_SIZE);
    }
    if (searchReplicaCount < 0) {
      throw new IllegalArgumentException(
          "--search-replicas is " + searchReplicaCount + ", but must not be negative");
    }
    if (bulkClientCount < 1 || maxWriteRate < 1 || !duration.isPositive()) {
      throw new IllegalArgumentException("--clients, --rate and --duration must be positive");
    }
  }
}
