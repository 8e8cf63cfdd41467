package io.cedarline.relay;

import io.cedarline.relay.EventOffsets.Range;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaFuture;

/**
 * A session's committed records that are not yet below their partition's last stable offset, and so
 * may lack their marker. The relay's thread owns it.
 */
final class UnstableRanges {
  /** Keeps their record far below the cursor topic's limit of 1 MiB. */
  private static final int MAX_RANGE_COUNT = 4096;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Topics topics;
  private List<Range> ranges = List.of();
  private KafkaFuture<Map<Integer, Long>> stableOffsets = KafkaFuture.completedFuture(Map.of());

  UnstableRanges(Topics topics) {
    this.topics = topics;
  }

  void setRanges(List<Range> newRanges) {
    ranges = newRanges;
  }

  /**
   * Returns the ranges that the next transaction has to store. An abort also makes records stable,
   * but then that transaction cannot commit. This blocks only while there are too many ranges, as
   * behind another producer's open transaction.
   */
  List<Range> pruneRanges() throws InterruptedException {
    if (stableOffsets.isDone()) {
      removeStableRanges();
    }
    while (ranges.size() > MAX_RANGE_COUNT) {
      Thread.sleep(POLL_INTERVAL);
      removeStableRanges();
    }
    return ranges;
  }

  private void removeStableRanges() throws InterruptedException {
    Map<Integer, Long> offsets = Topics.await(stableOffsets);
    ranges =
        ranges.stream()
            .filter(range -> range.end() > offsets.getOrDefault(range.partition(), 0L))
            .toList();
    stableOffsets =
        topics.requestStableOffsets(ranges.stream().map(Range::partition).distinct().toList());
  }
}
