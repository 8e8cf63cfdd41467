package io.cedarline.acceptance;

/** Opens the data and restores the backup of release 0.2.0. */
class UpgradeFromSecondReleaseIT extends UpgradeIT {
  UpgradeFromSecondReleaseIT() {
    super("0.2.0", 1);
  }
}
