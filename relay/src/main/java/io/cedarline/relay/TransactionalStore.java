package io.cedarline.relay;

import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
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
  private final LostMarkerRecovery recovery;
  private final String topicId;
  private final UnstableRanges unstableRanges;
  private final EventEncoder encoder;
  private final CursorRecord start;
  private final TransactionLimits limits;
  private final IntConsumer eventCountListener;
  private long cursorOffset;
  private CursorRecord committedCursor;

  TransactionalStore(
      FeedConsumer consumer,
      SessionProducer producer,
      CursorLog cursors,
      LostMarkerRecovery recovery,
      String topicId,
      UnstableRanges unstableRanges,
      EventEncoder encoder,
      CursorRecord start,
      TransactionLimits limits,
      IntConsumer eventCountListener) {
    this.consumer = consumer;
    this.producer = producer;
    this.cursors = cursors;
    this.recovery = recovery;
    this.topicId = topicId;
    this.unstableRanges = unstableRanges;
    this.encoder = encoder;
    this.start = start;
    committedCursor = start;
    this.limits = limits;
    this.eventCountListener = eventCountListener;
  }

  /** Rewrites the cursor under this relay's id, together with the events that Kafka discarded. */
  void claimCursor(CommitRecovery.State state) throws RelayException, InterruptedException {
    cursorOffset = state.cursorOffset();
    unstableRanges.pruneRanges();
    recovery.checkUndescribedPartitions(unstableRanges.getRanges());
    // The cursor of a restored consumer's predecessor stays valid if the restore is repeated.
    CursorRecord issuer = state.cursor() == null || start.cursor() == null ? start : state.cursor();
    CursorRecord cursor = CursorRecord.of(issuer.consumerUuid(), start.relayId(), start.cursor());
    checkMarkers(commitTransaction(state.discardedEvents(), cursor), cursor);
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
    CursorRecord cursor = start.withCursor(page.endCursor());
    EventOffsets offsets;
    try {
      offsets = commitTransaction(encoder.encodeEvents(page.events()), cursor);
    } catch (KafkaException e) {
      limits.recordFailure(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
      throw e;
    }
    limits.recordCommit(eventCount, Duration.ofNanos(System.nanoTime() - startNanos));
    eventCountListener.accept(eventCount);
    checkMarkers(offsets, cursor);
  }

  /** Events that stay recorded as unstable would count as lost once they expire. */
  @Override
  public void handleIdleRead() throws RelayException {
    List<EventOffsets.Range> storedRanges = unstableRanges.getRanges();
    try {
      unstableRanges.pruneRanges();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    if (!unstableRanges.getRanges().equals(storedRanges)) {
      checkMarkers(commitTransaction(List.of(), committedCursor), committedCursor);
    }
  }

  /** Records which markers of a commit may be lost, before an abort could take their effect. */
  private void checkMarkers(EventOffsets offsets, CursorRecord cursor) throws RelayException {
    try {
      for (EventOffsets stored = offsets; ; stored = commitTransaction(List.of(), cursor)) {
        if (!recovery.awaitCommitMarkers()) {
          cursors.writeConfirmation(cursorOffset);
        }
        unstableRanges.pruneRanges();
        if (unstableRanges.getRanges().equals(stored.earlier())) {
          return;
        }
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private EventOffsets commitTransaction(
      List<ProducerRecord<byte[], byte[]>> events, CursorRecord cursor) {
    try {
      producer.beginTransaction();
      // With the cursor first and the offsets last, a session can detect a partial commit.
      long newCursorOffset =
          producer
              .writeRecords(
                  List.of(
                      cursors.createCursorRecord(
                          cursor, cursorOffset, encoder.getPartitionCount())))
              .getFirst()
              .offset();
      EventOffsets offsets =
          EventOffsets.of(topicId, unstableRanges.getRanges(), producer.writeRecords(events));
      unstableRanges.checkCommit(offsets);
      producer.writeRecords(List.of(cursors.createOffsetsRecord(offsets)));
      producer.commitTransaction();
      cursorOffset = newCursorOffset;
      committedCursor = cursor;
      unstableRanges.recordCommit(offsets);
      return offsets;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
