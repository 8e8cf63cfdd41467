package io.cedarline.cluster.health;

import java.util.Locale;

/** Ordered from best to worst. */
public enum HealthStatus {
  /** Every shard has a leader and all its replicas. */
  GREEN,
  /**
   * Every shard has a leader, but a replica is missing or not serving, or a metadata voter lags.
   */
  YELLOW,
  /** A shard or the metadata group has no leader. */
  RED;

  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
