package io.cedarline.cli.run;

import io.cedarline.cli.traffic.Pace;
import io.cedarline.cli.workload.SearchKind;
import org.jspecify.annotations.Nullable;

/**
 * A period of steady traffic.
 *
 * @param editPace the pace of edit requests, each of {@code bulkSize} edits
 * @param probesSearchability whether to poll for new listings, which costs the server some CPU
 * @param searchKind null for the workload's mix
 */
public record Phase(
    String name,
    Pace editPace,
    int bulkSize,
    @Nullable Pace searchPace,
    boolean probesSearchability,
    @Nullable SearchKind searchKind) {
  public Phase(
      String name,
      Pace editPace,
      int bulkSize,
      @Nullable Pace searchPace,
      boolean probesSearchability) {
    this(name, editPace, bulkSize, searchPace, probesSearchability, null);
  }

  /** Returns this phase with searches of one kind only. */
  public Phase restrictTo(SearchKind kind) {
    return new Phase(
        name + ", " + kind.name(), editPace, bulkSize, searchPace, probesSearchability, kind);
  }

  public Phase withSearchabilityProbe() {
    return new Phase(name, editPace, bulkSize, searchPace, true, searchKind);
  }

  /** Returns whether the latencies are those of a fixed rate, rather than of a saturated server. */
  boolean isOpenLoop() {
    return editPace.isOpenLoop() && (searchPace == null || searchPace.isOpenLoop());
  }
}
