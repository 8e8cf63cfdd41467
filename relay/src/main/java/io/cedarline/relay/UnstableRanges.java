package io.cedarline.relay;

import io.cedarline.relay.EventOffsets.Range;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;

/**
 * A session's committed records that are not yet below their partition's last stable offset, and so
 * may lack their marker. The relay's thread owns it.
 */
final class UnstableRanges {
  /** Keeps their record far below the cursor topic's limit of 1 MiB. */
  private static final int MAX_RANGE_COUNT = 4096;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Topics topics;
  private final CursorLog cursors;
  private final LostMarkerRecovery recovery;

  /** The partitions in which this session has committed events. */
  private final Set<Integer> writtenPartitions = new HashSet<>();

  private List<Range> ranges;

  UnstableRanges(
      Topics topics, CursorLog cursors, LostMarkerRecovery recovery, List<Range> ranges) {
    this.topics = topics;
    this.cursors = cursors;
    this.recovery = recovery;
    this.ranges = ranges;
  }

  List<Range> getRanges() {
    return ranges;
  }

  /** Throws if a commit of {@code offsets} could include records of an aborted session. */
  void checkCommit(EventOffsets offsets) throws InterruptedException {
    Map<Integer, Long> firstOffsets = new HashMap<>();
    offsets.current().forEach(range -> firstOffsets.putIfAbsent(range.partition(), range.start()));
    firstOffsets.keySet().removeAll(writtenPartitions);
    if (!firstOffsets.isEmpty()) {
      recovery.checkTransactionStart(firstOffsets, ranges);
    }
  }

  void recordCommit(EventOffsets offsets) {
    offsets.current().forEach(range -> writtenPartitions.add(range.partition()));
    ranges = offsets.listRanges();
  }

  /**
   * Removes the ranges that have a marker. An abort also writes one, but then this session cannot
   * commit again. This blocks while there are too many ranges, as behind another producer's open
   * transaction.
   */
  void pruneRanges() throws RelayException, InterruptedException {
    removeStableRanges();
    while (ranges.size() > MAX_RANGE_COUNT) {
      Thread.sleep(POLL_INTERVAL);
      removeStableRanges();
    }
  }

  private void removeStableRanges() throws RelayException, InterruptedException {
    Map<Integer, Long> stableOffsets = topics.fetchStableOffsets(listPartitions());
    ranges =
        ranges.stream()
            .filter(range -> isReportedOpen(range) || !isStable(range, stableOffsets))
            .toList();
    Map<Integer, Long> startOffsets = topics.fetchStartOffsets(listPartitions());
    for (Range range : ranges) {
      if (range.start() < startOffsets.getOrDefault(range.partition(), 0L)) {
        throw cursors.createLossError(range, "were deleted before they became readable");
      }
      if (isStable(range, stableOffsets)) {
        throw new KafkaException("a broker reported " + range + " as open, but it has a marker");
      }
    }
  }

  private boolean isReportedOpen(Range range) {
    return !writtenPartitions.contains(range.partition()) && recovery.wasOpenAtStart(range);
  }

  /** The marker has an offset too. Retention alone advances the stable offset to a range's end. */
  private static boolean isStable(Range range, Map<Integer, Long> stableOffsets) {
    return stableOffsets.getOrDefault(range.partition(), 0L) > range.end();
  }

  private List<Integer> listPartitions() {
    return ranges.stream().map(Range::partition).distinct().toList();
  }
}
