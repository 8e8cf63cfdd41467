package io.cedarline.common.sink;

import io.cedarline.common.id.HashRange;
import java.util.List;

/**
 * A consumer's events in {@code range} with sequence numbers from {@code from} (inclusive) to
 * {@code to} (exclusive). With {@code from} equal to {@code to}, it only queries the cursor.
 *
 * @param start the position of any part of {@code range} for which the sink has no cursor
 * @param events UTF-8 JSON objects; sequence numbers that were filtered out have none
 * @param token to store with the position {@code to}, or {@link #NO_TOKEN}
 */
public record SinkBatch(
    HashRange range, long start, long from, long to, List<byte[]> events, long token) {
  public static final long NO_TOKEN = 0;

  public SinkBatch {
    if (start < 0 || start > from || from > to) {
      throw new IllegalArgumentException(
          "expected 0 <= start <= from <= to, found start=%d, from=%d, to=%d"
              .formatted(start, from, to));
    }
    if (token < 0) {
      throw new IllegalArgumentException("[token] is negative: " + token);
    }
    if (events.size() > to - from) {
      throw new IllegalArgumentException(
          "%d events do not fit between from=%d and to=%d".formatted(events.size(), from, to));
    }
  }

  public SinkBatch(HashRange range, long start, long from, long to, List<byte[]> events) {
    this(range, start, from, to, events, NO_TOKEN);
  }

  public SinkBatch withToken(long newToken) {
    return new SinkBatch(range, start, from, to, events, newToken);
  }
}
