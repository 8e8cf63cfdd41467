package io.cedarline.server.metrics;

import io.cedarline.cluster.feed.ConsumerStatus;
import io.cedarline.feed.ShardLag;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;

/** The gauges of each consumer, over the shards that this node leads. */
final class ConsumerMetrics {
  private ConsumerMetrics() {}

  static void collect(List<ConsumerStatus> consumers, Gauges gauges) {
    for (ConsumerStatus consumer : consumers) {
      Labels labels =
          Labels.of("consumer", consumer.config().name(), "index", consumer.config().indexName());
      gauges.addPerState(
          "consumer_state",
          "1 for the consumer's state on this node, and 0 for the others.",
          labels,
          ConsumerStatus.State.values(),
          state -> state == consumer.state() ? 1 : 0);
      ShardLag lag = consumer.lag();
      if (lag != null) {
        gauges.add(
            "consumer_lag_events",
            "Events that are not yet delivered or committed.",
            labels,
            (double) lag.eventCount());
        gauges.add(
            "consumer_lag_seconds",
            "The age of the oldest of those events.",
            labels,
            lag.millis() / 1000.0);
        gauges.add(
            "consumer_retained_bytes",
            "Log that the consumer keeps from being trimmed, on one replica of each shard.",
            labels,
            (double) lag.retainedBytes());
      }
    }
  }
}
