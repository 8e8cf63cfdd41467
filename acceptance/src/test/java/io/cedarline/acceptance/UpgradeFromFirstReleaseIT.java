package io.cedarline.acceptance;

/** Opens the data and restores the backup of release 0.1.0. */
class UpgradeFromFirstReleaseIT extends UpgradeIT {
  UpgradeFromFirstReleaseIT() {
    super("0.1.0", 1);
  }
}
