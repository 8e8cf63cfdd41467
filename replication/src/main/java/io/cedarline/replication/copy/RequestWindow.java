package io.cedarline.replication.copy;

import java.time.Duration;

/**
 * Limits the chunks that one download has requested and not yet written. The limit grows with each
 * timely response. It falls to one request once the source throttles, because requests that queue
 * there would time out. One thread at a time.
 */
final class RequestWindow {
  private static final long MAX_BYTE_COUNT = 4L * CopyProtocol.CHUNK_BYTES;
  private static final int MAX_REQUEST_COUNT = 16;
  private static final Duration MAX_TIMELY_LATENCY = Duration.ofMillis(500);

  private long byteLimit;
  private long byteCount;
  private int requestCount;

  boolean hasCapacity(int length) {
    return requestCount == 0
        || (requestCount < MAX_REQUEST_COUNT && byteCount + length <= byteLimit);
  }

  void recordRequest(int length) {
    requestCount++;
    byteCount += length;
  }

  void recordResponse(int requestedLength, int receivedLength, Duration latency) {
    requestCount--;
    byteCount -= requestedLength;
    boolean isThrottled =
        receivedLength < requestedLength || latency.compareTo(MAX_TIMELY_LATENCY) > 0;
    byteLimit = isThrottled ? 0 : Math.min(MAX_BYTE_COUNT, byteLimit + receivedLength);
  }
}
