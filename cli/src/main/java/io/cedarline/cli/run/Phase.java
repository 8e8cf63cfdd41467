package io.cedarline.cli.run;

import io.cedarline.cli.traffic.Pace;
import org.jspecify.annotations.Nullable;

/**
 * A period of steady traffic.
 *
 * @param editPace the pace of edit requests, each of {@code bulkSize} edits
 * @param probesSearchability whether to poll for new listings, which costs the server some CPU
 */
public record Phase(
    String name,
    Pace editPace,
    int bulkSize,
    @Nullable Pace searchPace,
    boolean probesSearchability) {
  /** Returns whether the latencies are those of a fixed rate, rather than of a saturated server. */
  boolean isOpenLoop() {
    return editPace.isOpenLoop() && (searchPace == null || searchPace.isOpenLoop());
  }
}
