package io.cedarline.simulation.workload;

import io.cedarline.common.runtime.LevelRange;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import java.util.List;
import java.util.function.Consumer;

/** Upgrades a cluster that formed at an earlier feature level, and then raises the level. */
public final class RollingUpgrade {
  private final Environment environment;
  private final Consumer<Machine> restart;

  public RollingUpgrade(Environment environment, Consumer<Machine> restart) {
    this.environment = environment;
    this.restart = restart;
  }

  private List<Machine> listOutdatedMachines() {
    return environment.getReadyMachines().stream()
        .filter(
            machine ->
                !machine.getRuntime().getFeatureLevel().getSupported().equals(LevelRange.SUPPORTED))
        .toList();
  }

  public boolean hasMixedReleases() {
    int outdatedCount = listOutdatedMachines().size();
    return outdatedCount > 0 && outdatedCount < environment.getReadyMachines().size();
  }

  public boolean isLevelRaised() {
    return environment.getLatestState().featureLevel() == LevelRange.SUPPORTED.newest();
  }

  /** Restarts one machine with the newest release, or else tries to raise the level. */
  public void advanceUpgrade() {
    List<Machine> outdated = listOutdatedMachines();
    if (!outdated.isEmpty()) {
      Machine machine = environment.pickFrom(outdated);
      machine.getSimulatedNode().setSupportedLevels(LevelRange.SUPPORTED);
      restart.accept(machine);
    } else if (!isLevelRaised()) {
      environment.call(
          node ->
              node.getLevelRaiser()
                  .raiseLevel(LevelRange.SUPPORTED.newest(), Environment.REQUEST_TIMEOUT),
          _ -> {},
          error -> environment.trace("the level is not raised: {}", error.getReason()));
    }
  }
}
