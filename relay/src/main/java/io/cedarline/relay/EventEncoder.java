package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.feed.FeedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/** Turns feed events into Kafka records. The relay's thread owns it. */
final class EventEncoder {
  /** Covers the batch header, the record's own fields and its headers. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  private final RelayConfig config;
  private final int maxMessageBytes;
  private final int partitionCount;
  private final Runnable limitCheck;
  private boolean hasCheckedLimit;

  /** {@code limitCheck} throws if the topic's limit is no longer {@code maxMessageBytes}. */
  EventEncoder(RelayConfig config, int maxMessageBytes, Runnable limitCheck, int partitionCount) {
    this.partitionCount = partitionCount;
    this.limitCheck = limitCheck;
    this.config = config;
    this.maxMessageBytes = maxMessageBytes;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  List<ProducerRecord<byte[], byte[]>> encodeEvents(List<FeedEvent> events) throws RelayException {
    hasCheckedLimit = false;
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>(events.size());
    for (FeedEvent event : events) {
      // A marker has no document, and a compacted topic refuses a record without a key.
      byte[] key = Objects.requireNonNullElse(event.documentId(), event.eventId()).getBytes(UTF_8);
      int partition = BuiltInPartitioner.partitionForKey(key, partitionCount);
      List<Header> headers =
          List.of(
              new RecordHeader("op", event.operation().getBytes(UTF_8)),
              new RecordHeader("origin", event.origin().getBytes(UTF_8)));
      byte[] value = encodeValue(event, maxMessageBytes - RECORD_OVERHEAD_BYTES - key.length);
      records.add(new ProducerRecord<>(config.topic(), partition, key, value, headers));
      if (event.isDelete() && config.writesTombstones()) {
        records.add(new ProducerRecord<>(config.topic(), partition, key, null, headers));
      }
    }
    return records;
  }

  private byte[] encodeValue(FeedEvent event, int maxValueBytes) throws RelayException {
    byte[] value = event.json();
    if (value.length > maxValueBytes && !hasCheckedLimit) {
      limitCheck.run();
      hasCheckedLimit = true;
    }
    if (value.length > maxValueBytes && config.omitsOversizedDocuments()) {
      ObjectNode envelope = (ObjectNode) event.parseJson();
      envelope.remove(List.of("after", "before"));
      value = envelope.put("documents_omitted", true).toString().getBytes(UTF_8);
    }
    if (value.length > maxValueBytes) {
      throw new RelayException(
          ("event [%s] needs [max.message.bytes] of at least %d, but topic [%s] has %d; raise it,"
                  + " or pass --omit-oversized-documents")
              .formatted(
                  event.eventId(),
                  maxMessageBytes - maxValueBytes + value.length,
                  config.topic(),
                  maxMessageBytes));
    }
    return value;
  }
}
