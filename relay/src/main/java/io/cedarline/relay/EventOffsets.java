package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cedarline.client.http.ClientJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of a relay's records in the event topic that may still lack their commit marker. Each
 * transaction stores them as UTF-8 JSON in the cursor topic.
 *
 * @param topicId tells a topic from a later one with its name
 * @param earlier committed records that no reader has seen, and that the relay is about to abort.
 *     In version 1, they were only behind the last stable offset.
 * @param current the records of the transaction itself
 * @param page from which the events of both came; null in version 1, and without events
 */
record EventOffsets(
    int version,
    @JsonProperty("topic_id") String topicId,
    List<Range> earlier,
    List<Range> current,
    @Nullable PageReference page) {
  private static final int FORMAT_VERSION = 2;
  static final EventOffsets NONE = new EventOffsets(FORMAT_VERSION, "", List.of(), List.of(), null);

  /** Consecutive offsets of one partition; {@code end} is exclusive. */
  record Range(int partition, long start, long end) {}

  EventOffsets {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format version " + version + " is not from 1 to " + FORMAT_VERSION);
    }
  }

  static EventOffsets of(
      String topicId, List<RecordMetadata> records, @Nullable PageReference page) {
    List<Range> ranges = new ArrayList<>();
    for (RecordMetadata record :
        records.stream().sorted(Comparator.comparingInt(RecordMetadata::partition)).toList()) {
      boolean isAdjacent =
          !ranges.isEmpty()
              && ranges.getLast().partition() == record.partition()
              && ranges.getLast().end() == record.offset();
      long start = isAdjacent ? ranges.removeLast().start() : record.offset();
      ranges.add(new Range(record.partition(), start, record.offset() + 1));
    }
    return new EventOffsets(FORMAT_VERSION, topicId, List.of(), ranges, page);
  }

  EventOffsets withUndeliveredRanges(List<Range> ranges) {
    return new EventOffsets(
        FORMAT_VERSION, topicId, ranges, List.of(), ranges.isEmpty() ? null : page);
  }

  static EventOffsets decode(byte[] value) throws IOException {
    return ClientJson.MAPPER.readValue(value, EventOffsets.class);
  }

  /** The ranges of each partition are in ascending order. */
  List<Range> listRanges() {
    return Stream.concat(earlier.stream(), current.stream()).toList();
  }

  byte[] encode() {
    return ClientJson.MAPPER.valueToTree(this).toString().getBytes(UTF_8);
  }
}
