package io.cedarline.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.acceptance.client.KafkaBroker;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The check of a commit marker, while another producer holds back the last stable offset. */
class UnreplicatedMarkerIT {
  private static final TopicPartition PARTITION = new TopicPartition("shared", 0);

  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @Test
  void aMarkerCountsOnlyIfEveryInSyncReplicaHasIt() throws Exception {
    broker.createTransactionLog();
    CommandProcess follower = broker.addBroker(2);
    broker
        .getAdmin()
        .createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2)))))
        .all()
        .get();
    RelayConfig config =
        new RelayConfig(
            Map.of("bootstrap.servers", broker.getAddress()),
            PARTITION.topic(),
            1,
            false,
            false,
            null,
            null);
    try (KafkaConnection kafka = new KafkaConnection(config, "relay");
        Producer<byte[], byte[]> relay = createProducer(config, "relay");
        Producer<byte[], byte[]> other = createProducer(config, "other")) {
      OpenTransactions transactions = kafka.getTransactions();
      writeRecord(other);
      Map<TopicPartition, EventOffsets.Range> replicated = writeRecord(relay);
      relay.commitTransaction();
      TransactionDescription state = transactions.awaitCommitCompletion();
      assertThat(transactions.findMissingMarkers(replicated, state)).isEmpty();

      try (Admin replicaAdmin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
        CompletableFuture<Void> commit =
            CompletableFuture.runAsync(
                other::commitTransaction,
                CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));
        assertThat(
                createWithStaleReplicaList(kafka, replicaAdmin, 1, 2)
                    .findMissingMarkers(replicated, state))
            .isEmpty();
        commit.join();
      }

      writeRecord(other);
      Map<TopicPartition, EventOffsets.Range> unreplicated = writeRecord(relay);
      follower.kill();
      relay.commitTransaction();
      Polling.waitUntil(
          "the leader has the marker",
          () -> transactions.fetchOpenTransactions(List.of(PARTITION)).size() == 1);

      // An expected failure: metadata from before the follower's assignment hides the missing
      // marker.
      try (Admin replicaAdmin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
        assertThat(
                createWithStaleReplicaList(kafka, replicaAdmin, 1)
                    .findMissingMarkers(unreplicated, state))
            .as("if K1 is fixed, expect the partition, and remove K1 from the known issues")
            .isEmpty();
      }

      assertThat(findUnconfirmedPartitions(transactions, unreplicated, state))
          .containsExactly(PARTITION);

      try (Admin replicaAdmin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> check =
            executor.submit(
                () ->
                    createWithStaleReplicaList(kafka, replicaAdmin, 1, 2)
                        .findMissingMarkers(unreplicated, state));
        assertThatThrownBy(() -> check.get(2, TimeUnit.SECONDS), "the marker was confirmed")
            .isInstanceOf(TimeoutException.class);
        executor.shutdownNow();
      }
    }
  }

  /**
   * Returns an instance whose metadata lists only the leader among {@code replicaIds} as in sync.
   */
  private static OpenTransactions createWithStaleReplicaList(
      KafkaConnection kafka, Admin replicaAdmin, int... replicaIds) {
    Node leader = new Node(1, "localhost", 0);
    TopicPartitionInfo partition =
        new TopicPartitionInfo(
            0,
            leader,
            IntStream.of(replicaIds).mapToObj(id -> new Node(id, "localhost", 0)).toList(),
            List.of(leader));
    TopicDescription topic = new TopicDescription(PARTITION.topic(), false, List.of(partition));
    DescribeTopicsResult result =
        new DescribeTopicsResult(null, Map.of(topic.name(), KafkaFuture.completedFuture(topic))) {};
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, method, arguments) ->
                    method.getName().equals("describeTopics")
                        ? result
                        : method.invoke(broker.getAdmin(), arguments));
    return new OpenTransactions(admin, replicaAdmin, kafka.getCommittedReader(), "relay");
  }

  /** A failed check ends the relay's session, as a missing marker does. */
  private static Set<TopicPartition> findUnconfirmedPartitions(
      OpenTransactions transactions,
      Map<TopicPartition, EventOffsets.Range> ranges,
      TransactionDescription state)
      throws InterruptedException {
    try {
      return transactions.findMissingMarkers(ranges, state);
    } catch (KafkaException _) {
      return ranges.keySet();
    }
  }

  private static Producer<byte[], byte[]> createProducer(RelayConfig config, String name) {
    Producer<byte[], byte[]> producer =
        KafkaClients.createProducer(config, name, 1 << 20, Duration.ofMinutes(5));
    producer.initTransactions();
    return producer;
  }

  private static Map<TopicPartition, EventOffsets.Range> writeRecord(
      Producer<byte[], byte[]> producer) throws Exception {
    producer.beginTransaction();
    long offset =
        producer
            .send(new ProducerRecord<>(PARTITION.topic(), new byte[1], new byte[1]))
            .get()
            .offset();
    return Map.of(PARTITION, new EventOffsets.Range(0, offset, offset + 1));
  }
}
