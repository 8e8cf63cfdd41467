package io.cedarline.search.resident;

/**
 * The recent uses of a key, packed into a long: their number, and the time from which they count.
 * Time is the number of searches on the node. Unlike a counter, a history needs no periodic aging:
 * its interval grows for as long as the key is not used.
 */
final class UseHistory {
  private static final int COUNT_BITS = 5;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

  private UseHistory() {}

  /** Returns the history of a key that is first used at {@code time}. */
  static long create(long time) {
    return time << COUNT_BITS;
  }

  /** A full history drops its older half. */
  static long addUse(long history, long time) {
    return countReuses(history) < MAX_COUNT
        ? history + 1
        : create((getStartTime(history) + time) / 2) + (MAX_COUNT + 1) / 2;
  }

  static int countReuses(long history) {
    return (int) history & MAX_COUNT;
  }

  /** Returns the mean time between uses, as of {@code time}. */
  static double estimateInterval(long history, long time) {
    // A key that was never reused counts half a use, so it is evicted before one that was.
    return (time - getStartTime(history)) / Math.max(0.5, countReuses(history));
  }

  private static long getStartTime(long history) {
    return history >>> COUNT_BITS;
  }
}
