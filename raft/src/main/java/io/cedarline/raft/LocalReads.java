package io.cedarline.raft;

/**
 * The ReadIndex requests made on this replica. An index confirmed for a later read also serves all
 * earlier ones, so two counters replace a queue. The node's thread owns it.
 */
final class LocalReads {
  private long lastReadId;
  private ConfirmedRead confirmed = new ConfirmedRead(0, 0);

  long createReadId() {
    return ++lastReadId;
  }

  long getLastReadId() {
    return lastReadId;
  }

  ConfirmedRead getConfirmed() {
    return confirmed;
  }

  void confirm(ConfirmedRead read) {
    if (read.readId() > confirmed.readId()) {
      confirmed = read;
    }
  }
}
