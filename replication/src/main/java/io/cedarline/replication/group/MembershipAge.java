package io.cedarline.replication.group;

import io.cedarline.common.runtime.Clock;
import java.time.Duration;

/** How long a replica has had its latest membership. Its loop writes; any thread reads. */
final class MembershipAge {
  private record Observation(long membershipIndex, long nanoTime) {}

  private final Clock clock;
  private volatile Observation firstObservation;

  MembershipAge(Clock clock, long membershipIndex) {
    this.clock = clock;
    firstObservation = new Observation(membershipIndex, clock.getNanoTime());
  }

  void observe(long membershipIndex) {
    if (membershipIndex != firstObservation.membershipIndex()) {
      firstObservation = new Observation(membershipIndex, clock.getNanoTime());
    }
  }

  /** The initial membership, at index 0, has replaced no other and counts as arbitrarily old. */
  boolean isBelow(Duration period) {
    Observation observation = firstObservation;
    return observation.membershipIndex() > 0
        && clock.getNanoTime() - observation.nanoTime() < period.toNanos();
  }
}
