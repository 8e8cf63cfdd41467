package io.cedarline.replication.copy;

import io.cedarline.raft.LogPosition;

/** The target of a copy has too little disk space for it. */
public final class CopyTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient LogPosition lastPosition;
  private final long missingBytes;

  CopyTooLargeException(String reason, LogPosition lastPosition, long missingBytes) {
    super(reason);
    this.missingBytes = missingBytes;
    this.lastPosition = lastPosition;
  }

  /** Returns the last entry of the copy, which is committed. */
  public LogPosition getLastPosition() {
    return lastPosition;
  }

  /** Returns how much more space the whole copy needs, at most. */
  public long getMissingBytes() {
    return missingBytes;
  }
}
