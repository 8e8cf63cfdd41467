package io.cedarline.client.http;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Orders the nodes for each request. Thread-safe; the monitor guards the state. */
final class NodeSelector {
  /** Once in this interval, one request probes a node that has not responded. */
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(30);

  private final List<URI> urls;
  private final NodeSelection selection;
  private final LongSupplier nanoClock;
  private final Map<URI, Long> probeDeadlines = new HashMap<>();
  private int nextIndex;

  NodeSelector(List<URI> urls, NodeSelection selection, LongSupplier nanoClock) {
    this.urls = List.copyOf(urls);
    this.selection = selection;
    this.nanoClock = nanoClock;
  }

  /** Returns all nodes, with the unresponsive ones last. */
  synchronized List<URI> orderNodes() {
    List<URI> rotated = new ArrayList<>(urls);
    Collections.rotate(rotated, -nextIndex);
    long nowNanos = nanoClock.getAsLong();
    List<URI> ordered = new ArrayList<>();
    List<URI> unresponsive = new ArrayList<>();
    for (URI url : rotated) {
      Long deadline = probeDeadlines.get(url);
      (deadline == null || nowNanos - deadline >= 0 ? ordered : unresponsive).add(url);
    }
    ordered.addAll(unresponsive);
    URI first = ordered.get(0);
    probeDeadlines.replace(first, nowNanos + PROBE_INTERVAL.toNanos());
    nextIndex = selection == NodeSelection.STICKY ? urls.indexOf(first) : getIndexAfter(first);
    return ordered;
  }

  synchronized void recordResponse(URI url) {
    probeDeadlines.remove(url);
  }

  synchronized void recordFailure(URI url) {
    probeDeadlines.put(url, nanoClock.getAsLong() + PROBE_INTERVAL.toNanos());
  }

  /** Makes a sticky client leave its node. A round-robin client does so with every request. */
  synchronized void advance() {
    if (selection == NodeSelection.STICKY) {
      nextIndex = getIndexAfter(urls.get(nextIndex));
    }
  }

  synchronized URI getNextNode() {
    return urls.get(nextIndex);
  }

  synchronized void setNextNode(URI url) {
    nextIndex = urls.indexOf(url);
  }

  /** Advances unless that has happened already, so that concurrent failures count as one. */
  synchronized void advanceFrom(URI failedUrl) {
    if (getNextNode().equals(failedUrl)) {
      advance();
    }
  }

  private int getIndexAfter(URI url) {
    return (urls.indexOf(url) + 1) % urls.size();
  }
}
