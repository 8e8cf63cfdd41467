package io.cedarline.cluster.search;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.common.transport.TransportException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Sends search requests, says when to hedge one, and tracks which nodes to avoid. Thread-safe.
 *
 * <p>A late response alone is a poor reason to hedge: an expensive search is late on every replica,
 * and hedging it multiplies the load. So a late request is hedged if its node also fails to answer
 * a ping. Only a few requests at a time are hedged merely for being very late.
 */
final class SearchClient {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RECOVERY_PING_INTERVAL = Duration.ofMillis(250);
  private static final Duration LATE_HEDGE_DELAY = Duration.ofSeconds(1);
  private static final int MAX_LATE_HEDGE_COUNT = 4;

  /** A node is slow after this many responses in a row that each took {@link #SLOW_RESPONSE}. */
  private static final int SLOW_RESPONSE_COUNT = 8;

  private static final Duration SLOW_RESPONSE = Duration.ofMillis(100);
  private static final Duration SLOW_NODE_PENALTY = Duration.ofSeconds(2);

  private final Transport transport;
  private final Clock clock;
  private final EventLoop loop;
  private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();
  private final Semaphore lateHedgePermits = new Semaphore(MAX_LATE_HEDGE_COUNT);

  SearchClient(Transport transport, Clock clock, EventLoop loop) {
    this.transport = transport;
    this.clock = clock;
    this.loop = loop;
  }

  /** Sends a request, and calls {@code hedge} at most once if another node should be asked too. */
  <Q, R> CompletableFuture<R> send(
      NodeId node, Rpc<Q, R> rpc, Q request, Duration timeout, Runnable hedge) {
    Peer peer = getPeer(node);
    long startNanos = clock.getNanoTime();
    CompletableFuture<R> response = transport.request(node, rpc, request, timeout);
    EventLoop.Timer timer = scheduleCheck(peer, response, startNanos, hedge);
    return response.whenComplete(
        (_, failure) -> {
          timer.cancel();
          if (failure != null && Futures.unwrap(failure) instanceof TransportException) {
            peer.unresponsive = true;
          } else if (failure == null) {
            peer.recordLatency(clock.getNanoTime() - startNanos);
          }
        });
  }

  private EventLoop.Timer scheduleCheck(
      Peer peer, CompletableFuture<?> response, long startNanos, Runnable hedge) {
    return loop.schedule(
        CHECK_INTERVAL,
        () -> {
          if (!response.isDone()) {
            peer.sendPing().thenRun(() -> hedgeOrWait(peer, response, startNanos, hedge));
          }
        });
  }

  private void hedgeOrWait(
      Peer peer, CompletableFuture<?> response, long startNanos, Runnable hedge) {
    if (response.isDone()) {
      return;
    }
    boolean late = clock.getNanoTime() - startNanos >= LATE_HEDGE_DELAY.toNanos();
    if (peer.unresponsive) {
      hedge.run();
    } else if (late && lateHedgePermits.tryAcquire()) {
      response.whenComplete((_, _) -> lateHedgePermits.release());
      hedge.run();
    } else {
      scheduleCheck(peer, response, startNanos, hedge);
    }
  }

  /** Returns whether {@code node} is unresponsive or slow. It pings an unresponsive one. */
  boolean isAvoided(NodeId node) {
    Peer peer = getPeer(node);
    long now = clock.getNanoTime();
    if (peer.unresponsive && now - peer.lastPingNanos >= RECOVERY_PING_INTERVAL.toNanos()) {
      peer.sendPing();
    }
    return peer.unresponsive || now - peer.slowUntilNanos < 0;
  }

  private Peer getPeer(NodeId node) {
    return peers.computeIfAbsent(node, Peer::new);
  }

  /** What is known of one node. Its monitor guards the fields that are not volatile. */
  private final class Peer {
    private final NodeId node;
    private volatile boolean unresponsive;
    private volatile long lastPingNanos = clock.getNanoTime();
    private volatile long slowUntilNanos = clock.getNanoTime();
    private int slowResponseCount;
    private @Nullable CompletableFuture<Void> ping;

    Peer(NodeId node) {
      this.node = node;
    }

    /** Completes when {@link #unresponsive} is up to date. Concurrent callers share one ping. */
    synchronized CompletableFuture<Void> sendPing() {
      if (ping == null || ping.isDone()) {
        lastPingNanos = clock.getNanoTime();
        ping =
            transport
                .request(node, SearchMessages.PING, Empty.INSTANCE, PING_TIMEOUT)
                .handle((_, failure) -> failure != null)
                .thenAccept(failed -> unresponsive = failed);
      }
      return ping;
    }

    synchronized void recordLatency(long latencyNanos) {
      slowResponseCount = latencyNanos < SLOW_RESPONSE.toNanos() ? 0 : slowResponseCount + 1;
      if (slowResponseCount >= SLOW_RESPONSE_COUNT) {
        slowUntilNanos = clock.getNanoTime() + SLOW_NODE_PENALTY.toNanos();
      }
    }
  }
}
