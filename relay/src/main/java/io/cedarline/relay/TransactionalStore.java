package io.cedarline.relay;

import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Writes each page and its cursor in one Kafka transaction. It need not compare cursors: {@code
 * start} was read in the producer's epoch, and Kafka refuses that epoch once another relay has
 * started. The relay's thread owns it, and discards it after any failure.
 */
final class TransactionalStore implements FeedStore<IOException> {
  private final FeedConsumer consumer;
  private final SessionProducer producer;
  private final CursorLog cursors;
  private final String topicId;
  private final UnstableRanges unstableRanges;
  private final EventEncoder encoder;
  private final CursorRecord start;
  private final TransactionLimits limits;
  private final IntConsumer eventCountListener;
  private long cursorOffset;

  TransactionalStore(
      FeedConsumer consumer,
      SessionProducer producer,
      CursorLog cursors,
      String topicId,
      UnstableRanges unstableRanges,
      EventEncoder encoder,
      CursorRecord start,
      TransactionLimits limits,
      IntConsumer eventCountListener) {
    this.consumer = consumer;
    this.producer = producer;
    this.cursors = cursors;
    this.topicId = topicId;
    this.unstableRanges = unstableRanges;
    this.encoder = encoder;
    this.start = start;
    this.limits = limits;
    this.eventCountListener = eventCountListener;
  }

  /** Rewrites the cursor under this relay's id, together with the events that Kafka discarded. */
  void claimCursor(CommitRecovery.State state) {
    cursorOffset = state.cursorOffset();
    unstableRanges.setRanges(state.openRanges());
    // The cursor of a restored consumer's predecessor stays valid if the restore is repeated.
    CursorRecord issuer = state.cursor() == null || start.cursor() == null ? start : state.cursor();
    commitTransaction(
        state.discardedEvents(),
        CursorRecord.of(issuer.consumerUuid(), start.relayId(), start.cursor()));
  }

  @Override
  public @Nullable String loadCursor() {
    return start.cursor();
  }

  @Override
  public void storePage(FeedPage page) throws IOException {
    // Only a cursor makes the cluster refuse a read from a recreated consumer.
    if (page.startCursor() == null
        && !consumer.fetchStatus().path("uuid").asText().equals(start.consumerUuid())) {
      throw new RelayException(
          "consumer ["
              + consumer.getName()
              + "] was deleted and created again, so events may be missing");
    }
    int eventCount = page.events().size();
    long startNanos = System.nanoTime();
    try {
      commitTransaction(encoder.encodeEvents(page.events()), start.withCursor(page.endCursor()));
    } catch (KafkaException e) {
      limits.recordFailure(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
      throw e;
    }
    limits.recordCommit(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
    eventCountListener.accept(eventCount);
  }

  private void commitTransaction(List<ProducerRecord<byte[], byte[]>> events, CursorRecord cursor) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>(events.size() + 1);
    records.add(cursors.createCursorRecord(cursor, cursorOffset, encoder.getPartitionCount()));
    records.addAll(events);
    try {
      List<EventOffsets.Range> earlierRanges = unstableRanges.pruneRanges();
      producer.beginTransaction();
      List<RecordMetadata> written = producer.writeRecords(records);
      EventOffsets offsets =
          EventOffsets.of(topicId, earlierRanges, written.subList(1, written.size()));
      producer.writeRecords(List.of(cursors.createOffsetsRecord(offsets)));
      producer.commitTransaction();
      cursorOffset = written.getFirst().offset();
      unstableRanges.setRanges(offsets.listRanges());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
