package io.cedarline.client.feed;

import java.time.Duration;

/**
 * The parameters of a read.
 *
 * @param maxWait how long a read waits if there is no event; keep it below the connection's timeout
 * @param sliceId with {@code sliceCount}, selects one of that many equal parts of the hash space
 */
public record ReadOptions(int maxEventCount, Duration maxWait, int sliceId, int sliceCount) {
  public static final ReadOptions DEFAULT = new ReadOptions(1000, Duration.ofSeconds(1), 0, 1);

  public ReadOptions withMaxEventCount(int count) {
    return new ReadOptions(count, maxWait, sliceId, sliceCount);
  }

  public ReadOptions withMaxWait(Duration wait) {
    return new ReadOptions(maxEventCount, wait, sliceId, sliceCount);
  }

  public ReadOptions withSlice(int id, int count) {
    return new ReadOptions(maxEventCount, maxWait, id, count);
  }
}
