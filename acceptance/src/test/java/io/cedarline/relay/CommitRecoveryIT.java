package io.cedarline.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.acceptance.client.KafkaBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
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
  private LostMarkerRecovery markerRecovery;
  @AutoClose private Producer<byte[], byte[]> producer;

  @BeforeEach
  void beginTransaction(TestInfo test) throws Exception {
    String topic = test.getTestMethod().orElseThrow().getName();
    config =
        new RelayConfig(
            Map.of("bootstrap.servers", broker.getAddress()), topic, 1, false, false, null);
    Admin admin = broker.getAdmin();
    admin
        .createTopics(
            Stream.of(topic, config.getCursorTopic())
                .map(name -> new NewTopic(name, 1, (short) 1))
                .toList())
        .all()
        .get();
    cursors = new CursorLog(config, "consumer");
    markerRecovery = new LostMarkerRecovery(admin, new Topics(admin, config), config, "consumer");
    producer = KafkaClients.createProducer(config, "consumer", 1 << 20, Duration.ofMinutes(5));
    // These calls wait until the broker knows the topics.
    producer.partitionsFor(topic);
    producer.partitionsFor(config.getCursorTopic());
    markerRecovery.initTransactions(producer);
    producer.beginTransaction();
    producer.send(cursors.createCursorRecord(CURSOR, CursorLog.NO_OFFSET, 1)).get();
  }

  @Test
  void aStaleOpenTransactionDoesNotMakeAnAbortedPageCommitted() throws Exception {
    producer
        .send(cursors.createOffsetsRecord(EventOffsets.of("id", List.of(), List.of(writeEvent()))))
        .get();
    producer.abortTransaction();
    assertThat(recoverState().cursor()).isNull();
  }

  @Test
  void aDiscardedCursorCountsIfItsCommitIsConfirmed() throws Exception {
    producer.send(cursors.createOffsetsRecord(EventOffsets.NONE)).get();
    cursors.writeConfirmation(0);
    producer.abortTransaction();
    assertThat(recoverState().cursor()).isEqualTo(CURSOR);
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
    UnstableRanges ranges =
        new UnstableRanges(
            new Topics(broker.getAdmin(), config), cursors, markerRecovery, List.of());
    ranges.checkCommit(createOffsets(firstOffset));
    assertThatThrownBy(() -> ranges.checkCommit(createOffsets(secondOffset)))
        .hasMessageContaining("do not confirm");
  }

  private static EventOffsets createOffsets(long offset) {
    return new EventOffsets(
        1, "id", List.of(), List.of(new EventOffsets.Range(0, offset, offset + 1)));
  }

  private RecordMetadata writeEvent() throws Exception {
    return producer.send(new ProducerRecord<>(config.topic(), new byte[1], new byte[1])).get();
  }

  private CommitRecovery.State recoverState() throws Exception {
    producer.beginTransaction();
    long sessionOffset = producer.send(cursors.createSessionRecord(CURSOR)).get().offset();
    producer.commitTransaction();
    try (CommitRecovery recovery = new CommitRecovery(config, "id", _ -> true)) {
      return recovery.recoverState(cursors, sessionOffset);
    }
  }
}
