package io.cedarline.metadata.group;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.routing.Deadline;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The new cluster for which a bootstrap has reserved this node. It excludes bootstraps of other
 * clusters until it expires. Thread-safe.
 */
final class BootstrapReservation {
  static final Duration DURATION = Duration.ofSeconds(30);

  private record Entry(UUID clusterUuid, Deadline expiry) {}

  private final Clock clock;
  private @Nullable Entry entry;

  BootstrapReservation(Clock clock) {
    this.clock = clock;
  }

  /** Reserves this node for {@code clusterUuid}, or throws if it is reserved for another. */
  synchronized void reserveNode(UUID clusterUuid) {
    if (entry != null && !entry.clusterUuid.equals(clusterUuid) && !entry.expiry.hasPassed()) {
      throw new CedarlineException(
          MetadataClient.NO_LEADER,
          "a bootstrap with other voters has reserved it for cluster [%s], for at most %d s"
              .formatted(entry.clusterUuid, DURATION.toSeconds()));
    }
    entry = new Entry(clusterUuid, Deadline.after(clock, DURATION));
  }
}
