package io.cedarline.server.node;

import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.storage.log.LogStore;
import io.cedarline.storage.log.RestartMarker;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the marker of a running node valid when a second process starts on a copy of its disk. That
 * process supersedes the marker before any peer can refuse it.
 */
record MarkerRenewer(EventLoop loop, RestartMarker marker, LogStore logStore) {
  private static final Logger logger = LoggerFactory.getLogger(MarkerRenewer.class);
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** Call once; it reschedules itself on {@code loop}. */
  void renewPeriodically() {
    try {
      marker.renewLatestRun(logStore.getDiskId(), logStore.getRunNumber());
    } catch (UncheckedIOException | UnsupportedVersionException e) {
      // The second process writes the same file. At worst, the next start is suspect.
      logger.debug("cannot renew the restart marker [{}]", marker.path(), e);
    }
    loop.schedule(INTERVAL, this::renewPeriodically);
  }
}
