package io.cedarline.feed.pull;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits how many reads hold events at once; the others wait in order. A page can exceed its byte
 * limit by one event of any size, so only a count bounds memory. The feed loop owns the state.
 */
final class ReadSlots {
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private int freeCount;

  ReadSlots(int slotCount) {
    freeCount = slotCount;
  }

  /** Runs {@code onAcquired} once the caller has a slot, which it must then release. */
  void acquire(Runnable onAcquired) {
    if (freeCount > 0) {
      freeCount--;
      onAcquired.run();
    } else {
      waiters.add(onAcquired);
    }
  }

  void release() {
    if (waiters.isEmpty()) {
      freeCount++;
    } else {
      waiters.remove().run();
    }
  }
}
