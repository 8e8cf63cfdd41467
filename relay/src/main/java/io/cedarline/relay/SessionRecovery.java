package io.cedarline.relay;

import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.http.ApiException;
import io.cedarline.relay.EventOffsets.Range;
import io.cedarline.relay.OpenTransactions.OpenTransaction;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs what earlier sessions have left. It aborts each of their open transactions, whatever its
 * outcome was, and writes the committed events among them again. The relay's thread owns an
 * instance, and creates it once the producer has fenced those sessions.
 */
final class SessionRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionRecovery.class);

  /** A longer partition is not read to find out whether it has only probe records. */
  private static final int MAX_PROBE_OFFSET = 1000;

  private final String topic;
  private final List<TopicPartition> eventPartitions;
  private final CursorLog cursors;
  private final OpenTransactions transactions;
  private final SessionProducer producer;
  private final PartitionReader uncommittedReader;
  private final long producerId;
  private final List<OpenTransaction> openEventTransactions;
  private final CommitRecovery commits;

  SessionRecovery(
      KafkaConnection kafka,
      String topic,
      String topicId,
      CursorLog cursors,
      SessionProducer producer)
      throws InterruptedException {
    this.topic = topic;
    this.cursors = cursors;
    this.producer = producer;
    transactions = kafka.getTransactions();
    uncommittedReader = kafka.getUncommittedReader();
    eventPartitions = kafka.getTopics().listPartitions(topic);
    producerId = producer.getProducerId();
    openEventTransactions = transactions.fetchOpenTransactions(eventPartitions);
    commits =
        new CommitRecovery(
            topic,
            topicId,
            cursors,
            openEventTransactions,
            kafka.getCommittedReader(),
            uncommittedReader);
  }

  /**
   * Returns the record's offset. If this producer has an open transaction in the cursor topic, the
   * commit fails, and the record's abort ends both.
   */
  long commitSessionRecord(CursorRecord owner) throws RelayException, InterruptedException {
    for (OpenTransaction transaction :
        transactions.fetchOpenTransactions(List.of(cursors.getPartition()))) {
      if (commits.prepareCursorAbort(transaction)
          && transaction.producer().producerId() != producerId) {
        transactions.writeAbortMarker(transaction);
      }
    }
    producer.beginTransaction();
    long offset = producer.writeRecord(cursors.createSessionRecord(owner));
    SessionProducer.requireMarkers(producer.commitTransaction());
    return offset;
  }

  CommitRecovery.State recoverState(long sessionOffset) throws RelayException {
    return commits.recoverState(sessionOffset);
  }

  /**
   * Returns whether anything but a probe record was ever written to the event topic. The end
   * offsets come from writes, because a deposed leader can report an empty log.
   */
  boolean hasRecords() throws InterruptedException {
    AtomicBoolean hasRecords = new AtomicBoolean();
    List<Range> ranges = new ArrayList<>();
    for (RecordMetadata probe : producer.abortProbeRecords(eventPartitions)) {
      TopicPartition partition = new TopicPartition(topic, probe.partition());
      if (probe.offset() > MAX_PROBE_OFFSET
          || (probe.offset() > 0 && uncommittedReader.fetchStartOffset(partition) > 0)) {
        return true;
      }
      ranges.add(new Range(probe.partition(), 0, probe.offset()));
    }
    uncommittedReader.readRanges(
        topic,
        ranges,
        (_, record) -> hasRecords.compareAndSet(false, !SessionProducer.isProbe(record)));
    return hasRecords.get();
  }

  /**
   * Ends the session if any has committed events or this producer id, so that the next one checks
   * the result.
   */
  void abortOpenTransactions(PageWriter writer, CursorRecord cursor, CommitRecovery.State state)
      throws RelayException, InterruptedException {
    EventOffsets undelivered = state.undelivered();
    // These did not commit, and the next cursor replaces the only record of their producer id.
    for (OpenTransaction transaction : openEventTransactions) {
      if (transaction.producer().producerId() != producerId
          && state.producerIds().contains(transaction.producer().producerId())
          && !transaction.startsAtAnyOf(undelivered.earlier())) {
        transactions.writeAbortMarker(transaction);
      }
    }
    List<OpenTransaction> ownTransactions =
        openEventTransactions.stream()
            .filter(
                transaction ->
                    transaction.producer().producerId() == producerId
                        || transaction.startsAtAnyOf(undelivered.earlier()))
            .toList();
    if (ownTransactions.isEmpty()) {
      return;
    }
    // Once aborted records have expired, only this shows that they were not delivered.
    writer.commitOffsets(cursor, undelivered);
    List<TopicPartition> partitions = new ArrayList<>();
    for (OpenTransaction transaction : ownTransactions) {
      if (transaction.producer().producerId() == producerId) {
        partitions.add(transaction.partition());
      } else {
        transactions.writeAbortMarker(transaction);
      }
    }
    producer.abortProbeRecords(partitions);
    throw new KafkaException("Kafka lost the markers of " + ownTransactions + ", now aborted");
  }

  /** Copies the records from the topic or, if any has expired, encodes them from the feed. */
  List<ProducerRecord<byte[], byte[]>> readUndeliveredEvents(
      EventOffsets undelivered, FeedConsumer consumer, IntFunction<EventEncoder> encoderFactory)
      throws IOException {
    List<Range> ranges = undelivered.earlier();
    if (!ranges.isEmpty()) {
      LOGGER.warn(
          "Kafka discarded the committed records {} of topic [{}]; the relay writes them again",
          ranges,
          topic);
    }
    Optional<List<ProducerRecord<byte[], byte[]>>> copies = commits.copyAllEvents(ranges);
    if (copies.isPresent()) {
      return copies.get();
    }
    PageReference page = undelivered.page();
    if (page == null) {
      throw cursors.createLossError(
          ranges.getFirst(),
          "were not readable when a relay of an earlier release last checked, and have expired");
    }
    List<FeedEvent> events =
        readPage(page, consumer)
            .orElseThrow(
                () ->
                    cursors.createLossError(
                        ranges.getFirst(),
                        "expired before they became readable, and the feed no longer has them"));
    Set<Integer> partitions = ranges.stream().map(Range::partition).collect(Collectors.toSet());
    return encoderFactory.apply(page.partitionCount()).encodeEvents(events).stream()
        .filter(record -> partitions.contains(record.partition()))
        .toList();
  }

  private static Optional<List<FeedEvent>> readPage(PageReference page, FeedConsumer consumer)
      throws IOException {
    try {
      return page.readEvents(consumer);
    } catch (ApiException e) {
      if (e.getErrorType().equals("consumer_paused_exception")) {
        throw new KafkaException("cannot read the undelivered events: " + e.getMessage());
      }
      if (e.getStatus() == HttpURLConnection.HTTP_BAD_REQUEST
          || e.getStatus() == HttpURLConnection.HTTP_GONE) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
