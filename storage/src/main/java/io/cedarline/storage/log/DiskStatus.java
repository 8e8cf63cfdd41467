package io.cedarline.storage.log;

/** What opening a {@link LogStore} found out about the age of its disk. */
public enum DiskStatus {
  /** The directory held no log. The store has a new disk id. */
  EMPTY,
  /** The restart marker shows that the disk holds everything that was reported as durable. */
  CURRENT,
  /**
   * The disk is behind the restart marker, or there is no marker. Opening has durably set the
   * suspect flag in the hard state of every group.
   */
  SUSPECT
}
