package io.cedarline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.client.KafkaBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CommitRecoveryIT {
  private static final String TOPIC = "events";

  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @Test
  void aStaleOpenTransactionDoesNotMakeAnAbortedPageCommitted() throws Exception {
    RelayConfig config =
        new RelayConfig(
            Map.of("bootstrap.servers", broker.getAddress()), TOPIC, 1, false, false, null);
    broker
        .getAdmin()
        .createTopics(
            Stream.of(TOPIC, config.getCursorTopic())
                .map(name -> new NewTopic(name, 1, (short) 1))
                .toList())
        .all()
        .get();
    CursorLog cursors = new CursorLog(config, "consumer");
    CursorRecord cursor = CursorRecord.of("uuid", "relay", "aborted");
    long sessionOffset;
    try (Producer<byte[], byte[]> producer =
        KafkaClients.createProducer(config, "consumer", 1 << 20, Duration.ofMinutes(5))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(cursors.createCursorRecord(cursor, CursorLog.NO_OFFSET, 1)).get();
      RecordMetadata event =
          producer.send(new ProducerRecord<>(TOPIC, new byte[1], new byte[1])).get();
      producer
          .send(cursors.createOffsetsRecord(EventOffsets.of("id", List.of(), List.of(event))))
          .get();
      producer.abortTransaction();
      producer.beginTransaction();
      sessionOffset = producer.send(cursors.createSessionRecord(cursor)).get().offset();
      producer.commitTransaction();
    }
    Map<TopicPartition, Long> staleOpenOffsets = Map.of(new TopicPartition(TOPIC, 0), 0L);
    try (CommitRecovery recovery = new CommitRecovery(config, "id", staleOpenOffsets)) {
      assertThat(recovery.recoverState(cursors, sessionOffset).cursor()).isNull();
    }
  }
}
