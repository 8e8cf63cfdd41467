package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.acceptance.client.KafkaBroker;
import io.cedarline.relay.OpenTransactions.OpenTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

class CommitRecoveryIT {
  private static final CursorRecord CURSOR = CursorRecord.of("uuid", "relay", "cursor");

  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  private RelayConfig config;
  private CursorLog cursors;
  private String topicId;
  private List<OpenTransaction> reportedTransactions = List.of();
  @AutoClose private KafkaConnection kafka;
  @AutoClose private Producer<byte[], byte[]> producer;

  @BeforeEach
  void beginTransaction(TestInfo test) throws Exception {
    String topic = test.getTestMethod().orElseThrow().getName();
    configureRelay(topic, null);
    Admin admin = broker.getAdmin();
    admin
        .createTopics(
            Stream.of(topic, config.getCursorTopic())
                .map(name -> new NewTopic(name, 1, (short) 1))
                .toList())
        .all()
        .get();
    kafka = new KafkaConnection(config, "consumer");
    producer = createProducer("consumer");
    // These calls wait until the broker knows the topics.
    producer.partitionsFor(topic);
    producer.partitionsFor(config.getCursorTopic());
    topicId = kafka.getTopics().fetchIds().eventTopicId();
    producer.initTransactions();
    producer.beginTransaction();
    writeCursor();
  }

  @AfterEach
  void closeCursorProducer() {
    cursors.closeProducer();
  }

  private void configureRelay(String topic, RelayConfig.PageDecision decision) {
    config =
        new RelayConfig(
            Map.of("bootstrap.servers", broker.getAddress()),
            topic,
            1,
            false,
            false,
            null,
            decision);
    cursors = new CursorLog(config, "consumer");
  }

  /** Commits the cursor at offset 0 with one event, as a relay that is killed before its check. */
  private EventOffsets commitPage() throws Exception {
    EventOffsets offsets = EventOffsets.of(topicId, List.of(writeEvent()), null);
    producer.send(cursors.createOffsetsRecord(offsets)).get();
    producer.commitTransaction();
    kafka.getTransactions().awaitCommitCompletion();
    return offsets;
  }

  private void expireEvents() throws Exception {
    broker
        .getAdmin()
        .deleteRecords(Map.of(getEventPartition(), RecordsToDelete.beforeOffset(-1)))
        .all()
        .get();
  }

  @Test
  void anExpiredPageWithoutAConfirmedMarkerNeedsADecision() throws Exception {
    EventOffsets offsets = commitPage();
    expireEvents();

    assertThatThrownBy(this::recoverState)
        .hasMessageContainingAll("--skip-page 0", "--replay-page 0");
    configureRelay(config.topic(), new RelayConfig.PageDecision(1, false));
    assertThatThrownBy(this::recoverState).hasMessageContaining("--skip-page 0");
    configureRelay(config.topic(), new RelayConfig.PageDecision(0, false));
    assertThat(recoverState().undelivered().earlier()).isEmpty();
    configureRelay(config.topic(), new RelayConfig.PageDecision(0, true));
    assertThat(recoverState().undelivered().earlier()).isEqualTo(offsets.current());
  }

  @Test
  void anExpiredPageWhoseMarkerWasMissingNeedsADecision() throws Exception {
    commitPage();
    cursors.writeMarkerCheck(0, List.of(0));
    expireEvents();

    assertThatThrownBy(this::recoverState).hasMessageContaining("--replay-page 0");
  }

  @Test
  void anExpiredPageWithAConfirmedMarkerWasDelivered() throws Exception {
    producer.abortTransaction();
    SessionProducer session = new SessionProducer(producer, config, kafka.getTransactions());
    createWriter(session, CursorLog.NO_OFFSET)
        .commitEvents(
            CURSOR, List.of(new ProducerRecord<>(config.topic(), new byte[1], new byte[1])), null);
    expireEvents();

    assertThat(recoverState().undelivered().earlier()).isEmpty();
  }

  @Test
  void aStaleOpenTransactionDoesNotMakeAnAbortedPageCommitted() throws Exception {
    ProducerState staleState =
        new ProducerState(0, 0, 0, 0, OptionalInt.empty(), OptionalLong.of(writeEvent().offset()));
    reportedTransactions = List.of(new OpenTransaction(getEventPartition(), staleState));
    producer
        .send(cursors.createOffsetsRecord(EventOffsets.of(topicId, List.of(writeEvent()), null)))
        .get();
    producer.abortTransaction();
    assertThat(recoverState().cursor()).isNull();
  }

  @Test
  void aDiscardedCursorCountsIfItsCommitIsConfirmed() throws Exception {
    producer.send(cursors.createOffsetsRecord(EventOffsets.NONE)).get();
    cursors.writeConfirmation(0, CURSOR, 1, EventOffsets.NONE);
    producer.abortTransaction();
    assertThat(recoverState().cursor()).isEqualTo(CURSOR);
  }

  @Test
  void aConfirmedCursorSurvivesTheRemovalOfItsAbortedRecords() throws Exception {
    EventOffsets offsets = EventOffsets.of(topicId, List.of(writeEvent()), null);
    long lastOffset = producer.send(cursors.createOffsetsRecord(offsets)).get().offset();
    cursors.writeConfirmation(0, CURSOR, 1, offsets);
    producer.abortTransaction();
    deleteCursorRecords(lastOffset + 1);

    assertThat(recoverState())
        .isEqualTo(
            new CommitRecovery.State(
                CURSOR, 0, 1, offsets.withUndeliveredRanges(offsets.current()), Set.of(), false));
  }

  @Test
  void aRemovedCursorIsRefusedIfItsConfirmationHasNoCopy() throws Exception {
    ProducerRecord<byte[], byte[]> confirmation =
        new ProducerRecord<>(
            config.getCursorTopic(), "consumer/committed".getBytes(UTF_8), new byte[0]);
    confirmation.headers().add("previous_offset", new byte[Long.BYTES]);
    producer.send(confirmation).get();
    producer.abortTransaction();
    deleteCursorRecords(1);
    assertThatThrownBy(this::recoverState).hasMessageContaining("discarded the committed cursor");
  }

  private void deleteCursorRecords(long endOffset) throws Exception {
    broker
        .getAdmin()
        .deleteRecords(Map.of(cursors.getPartition(), RecordsToDelete.beforeOffset(endOffset)))
        .all()
        .get();
  }

  @Test
  void abortsThePageOfAFormerProducerId() throws Exception {
    commitEmptyPageAndBeginTransaction();
    writeCursor();
    writeEvent();
    assertRecoveryUnderAnotherProducerIdAbortsTransaction();
  }

  @Test
  void abortsEventsOfAFormerProducerIdWithoutTheirCursor() throws Exception {
    commitEmptyPageAndBeginTransaction();
    writeEvent();
    assertRecoveryUnderAnotherProducerIdAbortsTransaction();
  }

  @Test
  void abortsTheSessionRecordOfAFormerProducerId() throws Exception {
    commitEmptyPageAndBeginTransaction();
    producer.send(cursors.createSessionRecord(CURSOR)).get();
    assertRecoveryUnderAnotherProducerIdAbortsTransaction();
  }

  private PageWriter createWriter(SessionProducer session, long cursorOffset) throws Exception {
    Topics topics = kafka.getTopics();
    return new PageWriter(
        session, cursors, topics, topics.fetchIds(), new ReentrantLock(), 1, cursorOffset);
  }

  private void commitEmptyPageAndBeginTransaction() throws Exception {
    producer.abortTransaction();
    SessionProducer session = new SessionProducer(producer, config, kafka.getTransactions());
    createWriter(session, CursorLog.NO_OFFSET).commitEvents(CURSOR, List.of(), null);
    producer.beginTransaction();
  }

  /** As after an expiry, the new producer does not end the transaction of {@link #producer}. */
  private void assertRecoveryUnderAnotherProducerIdAbortsTransaction() throws Exception {
    try (KafkaConnection connection = new KafkaConnection(config, "successor");
        Producer<byte[], byte[]> successor = createProducer("successor");
        Producer<byte[], byte[]> unrelated = createProducer("unrelated")) {
      unrelated.initTransactions();
      unrelated.beginTransaction();
      long unrelatedOffset =
          unrelated
              .send(new ProducerRecord<>(config.topic(), new byte[1], new byte[1]))
              .get()
              .offset();
      successor.initTransactions();
      SessionProducer session =
          new SessionProducer(successor, config, connection.getTransactions());
      SessionRecovery recovery =
          new SessionRecovery(connection, config.topic(), topicId, cursors, session);
      CommitRecovery.State state = recovery.recoverState(recovery.commitSessionRecord(CURSOR));
      recovery.abortOpenTransactions(createWriter(session, state.cursorOffset()), CURSOR, state);

      assertThat(
              connection
                  .getTransactions()
                  .fetchOpenTransactions(List.of(getEventPartition(), cursors.getPartition())))
          .extracting(OpenTransaction::getStartOffset)
          .containsExactly(unrelatedOffset);
    }
  }

  private Producer<byte[], byte[]> createProducer(String consumerName) {
    return KafkaClients.createProducer(config, consumerName, 1 << 20, Duration.ofMinutes(5));
  }

  private void writeCursor() throws Exception {
    long producerId = kafka.getTransactions().fetchProducerId();
    producer.send(cursors.createCursorRecord(CURSOR, CursorLog.NO_OFFSET, 1, producerId)).get();
  }

  @Test
  void aCursorThatWasCommittedWithoutItsEventsIsRefused() {
    producer.commitTransaction();
    assertThatThrownBy(this::recoverState)
        .hasMessageContaining("without the rest of its transaction");
  }

  /** The first event stands for an aborted one whose lost marker a deposed leader has hidden. */
  @Test
  void aTransactionMustNotIncludeUnknownRecords() throws Exception {
    long firstOffset = writeEvent().offset();
    long secondOffset = writeEvent().offset();
    assertThat(kafka.getTransactions().findEarlierTransactions(createRanges(firstOffset)))
        .isEmpty();
    assertThat(kafka.getTransactions().findEarlierTransactions(createRanges(secondOffset)))
        .containsExactly(getEventPartition());
  }

  @Test
  void findsDiscardedEventsInOffsetsOfVersion1() throws Exception {
    writeEvent();
    producer.abortTransaction();
    producer.beginTransaction();
    writeCursor();
    String offsets =
        """
        {"version":1,"topic_id":"%s","earlier":[{"partition":0,"start":0,"end":1}],"current":[]}
        """
            .formatted(topicId);
    producer
        .send(
            new ProducerRecord<>(
                config.getCursorTopic(),
                "consumer/offsets".getBytes(UTF_8),
                offsets.getBytes(UTF_8)))
        .get();
    producer.commitTransaction();
    assertThat(recoverState().undelivered().earlier())
        .containsExactly(new EventOffsets.Range(0, 0, 1));
  }

  private Map<TopicPartition, EventOffsets.Range> createRanges(long offset) {
    return Map.of(getEventPartition(), new EventOffsets.Range(0, offset, offset + 1));
  }

  private TopicPartition getEventPartition() {
    return new TopicPartition(config.topic(), 0);
  }

  private RecordMetadata writeEvent() throws Exception {
    return producer.send(new ProducerRecord<>(config.topic(), new byte[1], new byte[1])).get();
  }

  private CommitRecovery.State recoverState() throws Exception {
    producer.beginTransaction();
    long sessionOffset = producer.send(cursors.createSessionRecord(CURSOR)).get().offset();
    producer.commitTransaction();
    return new CommitRecovery(
            config.topic(),
            topicId,
            cursors,
            reportedTransactions,
            kafka.getCommittedReader(),
            kafka.getUncommittedReader())
        .recoverState(sessionOffset);
  }
}
