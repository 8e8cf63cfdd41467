package io.cedarline.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.metadata.NodeReport;
import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.Poller;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.cluster.state.NodeMetadata;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Asks every node for its report on each call. Thread-safe. */
public final class PollingHealthService implements HealthService {
  private static final Rpc<Empty, NodeReport> REPORT =
      new Rpc<>("health.report", Lane.CONTROL, Empty.CODEC, Codec.ofJson(NodeReport.class));

  private static final Duration LIVE_NODE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SILENT_NODE_TIMEOUT = Duration.ofMillis(300);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Clock clock;
  private final EventLoop timers;
  private final Transport transport;
  private final MetadataClient metadata;

  public PollingHealthService(
      Clock clock,
      EventLoop timers,
      Transport transport,
      MetadataClient metadata,
      Supplier<NodeReport> reportSupplier) {
    this.clock = clock;
    this.timers = timers;
    this.transport = transport;
    this.metadata = metadata;
    transport.register(REPORT, (_, _) -> completedFuture(reportSupplier.get()));
  }

  @Override
  public CompletableFuture<ClusterHealth> getHealth(String expression) {
    if (!metadata.getState().isFormed()) {
      return failedFuture(MetadataClient.createNotFormedError());
    }
    return metadata
        .resolve(state -> IndexNames.resolveAll(state, expression, false))
        .thenCompose(_ -> collectReports())
        .thenApply(
            reports -> {
              ClusterState state = metadata.getState();
              return new HealthEvaluator(state, reports)
                  .evaluate(IndexNames.resolveAll(state, expression, false));
            });
  }

  private CompletableFuture<List<NodeReport>> collectReports() {
    return Futures.collectAll(
            metadata.getState().nodes().values().stream().map(this::requestReport).toList())
        .thenApply(reports -> reports.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<NodeReport>> requestReport(NodeMetadata node) {
    return transport
        .request(
            node.id(),
            REPORT,
            Empty.INSTANCE,
            node.live() ? LIVE_NODE_TIMEOUT : SILENT_NODE_TIMEOUT)
        .handle((report, _) -> Optional.ofNullable(report));
  }

  @Override
  public CompletableFuture<ClusterHealth> awaitHealth(
      String expression, Predicate<ClusterHealth> condition, Duration timeout) {
    return new Poller(timers, POLL_INTERVAL, Deadline.after(clock, timeout))
        .poll(
            () -> getHealth(expression),
            poll -> !poll.isCompletedExceptionally() && condition.test(poll.resultNow()));
  }
}
