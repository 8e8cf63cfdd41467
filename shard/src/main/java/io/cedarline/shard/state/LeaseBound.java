package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.time.Duration;

/**
 * Remembers a lowered {@code index.search.max_staleness}: a replica that has not applied the change
 * still holds a lease of the previous length.
 *
 * @param previousMillis the longest bound that a lease may have been granted under
 * @param endAgeMillis the shard's age by which every such lease has ended
 */
public record LeaseBound(long previousMillis, long endAgeMillis) {
  static final LeaseBound NONE = new LeaseBound(0, 0);

  /** The next two steps of the age can include time from before the change was committed. */
  private static final long MARGIN_MILLIS = 2 * RetentionClock.MAX_STEP.toMillis();

  static LeaseBound read(BinaryReader input) {
    return new LeaseBound(input.readVarLong(), input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeVarLong(previousMillis).writeVarLong(endAgeMillis);
  }

  /** Notes that the setting changed from {@code previous} to {@code next} at {@code ageMillis}. */
  LeaseBound recordChange(Duration previous, Duration next, long ageMillis) {
    if (next.compareTo(previous) >= 0) {
      return this;
    }
    long endOfPrevious = ageMillis + previous.toMillis() + MARGIN_MILLIS;
    return new LeaseBound(
        findLongestLease(previous, ageMillis).toMillis(), Math.max(endAgeMillis, endOfPrevious));
  }

  Duration findLongestLease(Duration maxStaleness, long ageMillis) {
    return ageMillis < endAgeMillis && previousMillis > maxStaleness.toMillis()
        ? Duration.ofMillis(previousMillis)
        : maxStaleness;
  }
}
