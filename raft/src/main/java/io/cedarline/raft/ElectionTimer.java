package io.cedarline.raft;

/** Counts the ticks until a replica starts a pre-vote. The node's thread owns it. */
final class ElectionTimer {
  /** The next tick can come at once, so only the one after it is a whole interval away. */
  private static final int POSTPONEMENT_TICKS = 2;

  private final int timeoutTicks;
  private int elapsedTicks;

  /** Zero until the timer is postponed. */
  private int earliestExpiryTicks;

  ElectionTimer(int timeoutTicks) {
    this.timeoutTicks = timeoutTicks;
  }

  void tick() {
    elapsedTicks++;
  }

  void restart() {
    elapsedTicks = 0;
    earliestExpiryTicks = 0;
  }

  /** Has no effect unless the next tick would expire the timer for the first time. */
  void postponeOnce() {
    if (earliestExpiryTicks == 0 && elapsedTicks + POSTPONEMENT_TICKS > timeoutTicks) {
      earliestExpiryTicks = elapsedTicks + POSTPONEMENT_TICKS;
    }
  }

  int getElapsedTicks() {
    return elapsedTicks;
  }

  boolean isExpired() {
    return elapsedTicks >= Math.max(timeoutTicks, earliestExpiryTicks);
  }
}
