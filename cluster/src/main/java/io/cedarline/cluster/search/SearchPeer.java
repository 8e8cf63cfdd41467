package io.cedarline.cluster.search;

import io.cedarline.common.id.NodeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a coordinator knows of one node: its outstanding requests, and the share of searches that it
 * gets. The share halves for each round trip in which the node is late, and grows with each timely
 * response, so a slow node keeps the load that it can carry. Thread-safe; the monitor guards all
 * writes.
 */
final class SearchPeer {
  /** A healthy node is late three round trips in a row before it loses any search. */
  private static final double MAX_SHARE = 8;

  /** These few searches notice a recovery. They are hedged early. */
  private static final double MIN_SHARE = 1.0 / 256;

  private static final double GROWTH_PER_RESPONSE = 1.05;
  private static final double GROWTH_PER_IDLE_NANOSECOND = 0.02 / 1e9;
  private static final int DELAY_SMOOTHING = 16;

  private final NodeId node;
  private final Set<PendingCall> calls = new LinkedHashSet<>();
  private volatile boolean unresponsive;
  private volatile double share = MAX_SHARE;
  private volatile long sampleNanos;
  private volatile long meanDelayNanos;
  private long decreaseNanos;
  private long pingNanos;
  private boolean pinging;
  private int pingTickCount;

  SearchPeer(NodeId node, long nowNanos) {
    this.node = node;
    sampleNanos = nowNanos;
    decreaseNanos = nowNanos;
    pingNanos = nowNanos;
  }

  NodeId getNode() {
    return node;
  }

  synchronized void addCall(PendingCall call) {
    calls.add(call);
  }

  synchronized void removeCall(PendingCall call) {
    calls.remove(call);
  }

  synchronized List<PendingCall> listCalls() {
    return List.copyOf(calls);
  }

  boolean isUnresponsive() {
    return unresponsive;
  }

  synchronized void markUnresponsive() {
    unresponsive = true;
  }

  /** Returns the share of its usual searches that the node gets; 1 or more means all. */
  double computeShare(long nowNanos) {
    return share + (nowNanos - sampleNanos) * GROWTH_PER_IDLE_NANOSECOND;
  }

  /** One late round trip can be a collector pause. After two, waiting is worse than hedging. */
  boolean isRepeatedlyLate(long nowNanos) {
    return computeShare(nowNanos) < MAX_SHARE / 3;
  }

  long getMeanDelayNanos() {
    return meanDelayNanos;
  }

  /** {@code delayNanos} is the latency of a query, less the CPU time that it needed. */
  synchronized void recordDelay(long startNanos, long nowNanos, long delayNanos, boolean late) {
    meanDelayNanos += (delayNanos - meanDelayNanos) / DELAY_SMOOTHING;
    double current = Math.min(MAX_SHARE, Math.max(share, computeShare(startNanos)));
    if (!late) {
      current = Math.min(MAX_SHARE, current * GROWTH_PER_RESPONSE);
    } else if (startNanos - decreaseNanos >= 0) {
      current = Math.max(MIN_SHARE, current / 2);
      decreaseNanos = nowNanos;
    }
    share = current;
    sampleNanos = nowNanos;
  }

  /** Returns whether the caller is to send a ping, and then to call {@link #finishPing}. */
  synchronized boolean startPing(long nowNanos, long minIntervalNanos) {
    if (pinging || nowNanos - pingNanos < minIntervalNanos) {
      return false;
    }
    pinging = true;
    pingNanos = nowNanos;
    pingTickCount = 0;
    return true;
  }

  synchronized void finishPing(boolean answered) {
    pinging = false;
    unresponsive = !answered;
  }

  /** Counts a tick against an unanswered ping. */
  synchronized void agePing(long maxTickCount) {
    if (pinging && ++pingTickCount >= maxTickCount) {
      unresponsive = true;
    }
  }
}
