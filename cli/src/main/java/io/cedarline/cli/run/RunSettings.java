package io.cedarline.cli.run;

import io.cedarline.cli.workload.Workload;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The parameters of a run.
 *
 * @param replicaCount the copies of a shard beyond the first
 * @param indexSettings override the run's own
 * @param sinks one for each push consumer; empty if the server has no feed
 */
public record RunSettings(
    Workload workload,
    String index,
    int shardCount,
    int replicaCount,
    Map<String, String> indexSettings,
    List<Sink> sinks,
    int driverThreadCount,
    Duration attemptTimeout,
    int checkedSearchCount) {

  /** A consumer, and the topic of the same name. */
  public record Sink(String name, URI queueUrl) {
    /** Returns the marketplace's four sinks. Only the last uses {@code lastQueueUrl}. */
    public static List<Sink> createAll(String prefix, URI queueUrl, URI lastQueueUrl) {
      return List.of(
          new Sink(prefix + "pricing", queueUrl),
          new Sink(prefix + "fraud", queueUrl),
          new Sink(prefix + "notifications", queueUrl),
          new Sink(prefix + "audit", lastQueueUrl));
    }
  }
}
