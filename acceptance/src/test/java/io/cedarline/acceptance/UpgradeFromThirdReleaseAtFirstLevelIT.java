package io.cedarline.acceptance;

/** Opens the data and restores the backup of release 0.3.0 at feature level 1. */
class UpgradeFromThirdReleaseAtFirstLevelIT extends UpgradeIT {
  UpgradeFromThirdReleaseAtFirstLevelIT() {
    super("0.3.0-level-1", 1);
  }
}
