package io.cedarline.acceptance;

/** Opens the data and restores the backup of release 0.3.0. */
class UpgradeFromThirdReleaseIT extends UpgradeIT {
  UpgradeFromThirdReleaseIT() {
    super("0.3.0", 2);
  }
}
