package io.cedarline.storage.log;

import java.nio.file.Path;

/**
 * An empty file which records that a start found more than a reboot. It lasts until a later start
 * finds that every group has caught up, or an operator deletes it.
 */
public record RestoreRecord(Evidence evidence, Path path) {
  public String describeEffect() {
    return "The data directory was restored or copied, and may lack acknowledged writes. A group with no other voter waits until you accept that by deleting [%s]."
        .formatted(path);
  }

  /** What the start found, the stronger evidence first. */
  public enum Evidence {
    /**
     * The restart marker, a peer, or an erased end of the log showed that the disk lacks changes.
     */
    ROLLED_BACK("rolled-back"),
    /** The directory is a copy or on another machine, and no restart marker proved it current. */
    COPIED("copied");

    public final String fileName;

    Evidence(String fileName) {
      this.fileName = fileName;
    }
  }
}
