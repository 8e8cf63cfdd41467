package io.cedarline.metadata.group;

import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports this node to the metadata leader, one heartbeat at a time, and asks other nodes for a
 * newer state while it finds no leader. The control loop owns the state.
 */
public final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final int STEPS_PER_HEARTBEAT = 5;

  /** Limits the early heartbeats of all nodes together to 400 a second. */
  private static final int NODES_PER_STEP = 40;

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final RoutedMetadataClient client;
  private final ClusterFormation formation;
  private final Supplier<NodeReport> reportSupplier;
  private final AtomicBoolean reportChanged = new AtomicBoolean(true);

  private int idleStepCount;
  private boolean connected = true;
  private boolean stopped;

  public HeartbeatSender(
      EventLoop loop,
      RoutedMetadataClient client,
      ClusterFormation formation,
      Supplier<NodeReport> reportSupplier) {
    this.loop = loop;
    this.client = client;
    this.formation = formation;
    this.reportSupplier = reportSupplier;
  }

  /** Any thread. Makes the next step send a heartbeat. */
  public void markReportChanged() {
    reportChanged.set(true);
  }

  /** Call on the loop before the replicas close, or placement would take them for lost. */
  public void stop() {
    stopped = true;
  }

  /** Call once on the loop; it reschedules itself. */
  public void runStep() {
    if (stopped) {
      return;
    }
    idleStepCount++;
    int minStepCount =
        Math.min(
            STEPS_PER_HEARTBEAT, Math.ceilDiv(client.getState().nodes().size(), NODES_PER_STEP));
    if (idleStepCount < minStepCount
        || (!reportChanged.getAndSet(false) && idleStepCount < STEPS_PER_HEARTBEAT)) {
      loop.schedule(STEP_INTERVAL, this::runStep);
      return;
    }
    idleStepCount = 0;
    client
        .sendHeartbeat(reportSupplier.get(), TIMEOUT)
        .whenCompleteAsync((_, failure) -> finishHeartbeat(failure), loop);
  }

  private void finishHeartbeat(@Nullable Throwable failure) {
    if (failure == null) {
      if (!connected) {
        LOG.info(
            "connected to the metadata leader of cluster [{}]", client.getState().clusterUuid());
      }
    } else {
      if (connected) {
        LOG.warn("no metadata leader: {}", Futures.unwrap(failure).getMessage());
      }
      formation.discoverState();
      if (client.getState().isFormed()) {
        markReportChanged();
      }
    }
    connected = failure == null;
    loop.schedule(STEP_INTERVAL, this::runStep);
  }
}
