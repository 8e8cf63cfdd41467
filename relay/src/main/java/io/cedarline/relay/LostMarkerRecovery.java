package io.cedarline.relay;

import static io.cedarline.relay.Topics.await;

import io.cedarline.relay.EventOffsets.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles transactions that have ended at their coordinator, but are still open in a partition.
 * Kafka 4.4.0 drops the commit or abort marker of a partition that has no leader. The records then
 * block {@code read_committed} readers, and take the outcome of the producer's next transaction in
 * that partition. The relay's thread owns an instance.
 */
final class LostMarkerRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostMarkerRecovery.class);
  private static final long MAX_POLL_INTERVAL_MILLIS = 100;

  /** How long another producer's transaction may hide whether the relay has an open one. */
  private static final Duration STABLE_OFFSET_TIMEOUT = Duration.ofSeconds(5);

  private record OpenTransaction(TopicPartition partition, ProducerState producer) {
    @Override
    public String toString() {
      return "the transaction at offset %d of partition [%s]"
          .formatted(producer.currentTransactionStartOffset().orElseThrow(), partition);
    }
  }

  private final Admin admin;
  private final Topics topics;
  private final RelayConfig config;
  private final String transactionalId;

  /** The first offset of each committed transaction that was open when the session began. */
  private final Map<Integer, Long> openOffsets = new HashMap<>();

  /** False without the Read permission for the event topic, and for brokers older than 3.0. */
  private boolean canDescribeProducers;

  LostMarkerRecovery(Admin admin, Topics topics, RelayConfig config, String consumerName) {
    this.admin = admin;
    this.topics = topics;
    this.config = config;
    transactionalId = config.formatTransactionalId(consumerName);
  }

  /** Starts the epoch of {@code producer}, and writes the abort markers that Kafka has lost. */
  void initTransactions(Producer<?, ?> producer) throws RelayException, InterruptedException {
    openOffsets.clear();
    List<TopicPartition> partitions = listDescribablePartitions();
    // A new epoch erases the last outcome from the coordinator, so the repair comes first.
    TransactionDescription previous = fetchCoordinatorState();
    if (previous == null) {
      producer.initTransactions();
      return;
    }
    // In every state, this waits until each partition has a leader to receive a marker.
    for (OpenTransaction transaction : fetchOpenTransactions(previous, partitions)) {
      if (previous.state() == TransactionState.COMPLETE_ABORT
          && fetchOutcome(transaction, previous) == TransactionOutcome.ABORTED) {
        writeAbortMarker(transaction);
      }
    }
    producer.initTransactions();
    for (OpenTransaction transaction : fetchOpenTransactions(previous, partitions)) {
      // A higher epoch can belong to a newer relay.
      if (transaction.producer.producerEpoch() <= previous.producerEpoch()) {
        checkCommittable(transaction, fetchOutcome(transaction, previous));
        openOffsets.put(
            transaction.partition.partition(),
            transaction.producer.currentTransactionStartOffset().orElseThrow());
      }
    }
  }

  boolean wasOpenAtStart(Range range) {
    return range.start() >= openOffsets.getOrDefault(range.partition(), Long.MAX_VALUE);
  }

  /** Throws if {@link #initTransactions} may have missed an open transaction of unknown outcome. */
  void checkUndescribedPartitions(List<Range> committedRanges) throws InterruptedException {
    if (!canDescribeProducers) {
      awaitStableOffsets(topics.fetchEndOffsets(), committedRanges);
    }
  }

  /**
   * Throws unless the current transaction begins at {@code firstOffsets}, or with committed
   * records. A deposed leader can mislead {@link #initTransactions}, but lacks these new records.
   */
  void checkTransactionStart(Map<Integer, Long> firstOffsets, List<Range> committedRanges)
      throws InterruptedException {
    TransactionDescription current = canDescribeProducers ? fetchCoordinatorState() : null;
    if (current == null) {
      awaitStableOffsets(firstOffsets, committedRanges);
      return;
    }
    Map<TopicPartition, Long> expectedOffsets = new HashMap<>();
    firstOffsets.forEach(
        (partition, offset) ->
            expectedOffsets.put(
                new TopicPartition(config.topic(), partition),
                openOffsets.getOrDefault(partition, offset)));
    for (OpenTransaction transaction :
        fetchOpenTransactions(current, List.copyOf(expectedOffsets.keySet()))) {
      if (transaction.producer.producerEpoch() == current.producerEpoch()) {
        expectedOffsets.remove(
            transaction.partition,
            transaction.producer.currentTransactionStartOffset().orElseThrow());
      }
    }
    if (!expectedOffsets.isEmpty()) {
      throw new KafkaException(
          "the brokers do not confirm that the transaction begins at offsets " + expectedOffsets);
    }
  }

  private void awaitStableOffsets(Map<Integer, Long> minOffsets, List<Range> committedRanges)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STABLE_OFFSET_TIMEOUT.toNanos();
    while (true) {
      Map<Integer, Long> offsets = new HashMap<>(topics.fetchStableOffsets(minOffsets.keySet()));
      offsets
          .entrySet()
          .removeIf(entry -> entry.getValue() >= minOffsets.getOrDefault(entry.getKey(), 0L));
      committedRanges.forEach(range -> offsets.remove(range.partition(), range.start()));
      if (offsets.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new KafkaException(
            ("topic [%s] has open transactions (partition=offset: %s), which may be aborted ones of"
                    + " this relay; identifying them needs [Read] on the topic and Kafka 3.0")
                .formatted(config.topic(), offsets));
      }
      Thread.sleep(MAX_POLL_INTERVAL_MILLIS);
    }
  }

  /**
   * Waits until the coordinator has written or dropped each marker of the last commit. Returns
   * whether the cursor topic has its marker.
   */
  boolean awaitCommitMarkers() throws InterruptedException {
    for (long delayMillis = 1;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MILLIS)) {
      TransactionDescription current = fetchCoordinatorState();
      if (current == null) {
        return true;
      }
      if (current.state() != TransactionState.PREPARE_COMMIT) {
        return fetchOpenTransactions(
                current, List.of(new TopicPartition(config.getCursorTopic(), 0)))
            .isEmpty();
      }
      Thread.sleep(delayMillis);
    }
  }

  TransactionState fetchTransactionState() throws InterruptedException {
    TransactionDescription description = fetchCoordinatorState();
    return description == null ? TransactionState.UNKNOWN : description.state();
  }

  /** Returns null before the first session, and for a broker older than 3.0. */
  private @Nullable TransactionDescription fetchCoordinatorState() throws InterruptedException {
    try {
      return await(
          admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
    } catch (TransactionalIdNotFoundException | UnsupportedVersionException _) {
      return null;
    }
  }

  private List<TopicPartition> listDescribablePartitions() throws InterruptedException {
    List<TopicPartition> partitions = new ArrayList<>(topics.listPartitions(config.topic()));
    try {
      await(admin.describeProducers(partitions).all());
      canDescribeProducers = true;
    } catch (TopicAuthorizationException | UnsupportedVersionException _) {
      LOGGER.warn(
          "cannot repair lost transaction markers in topic [{}] without the [Read] permission and"
              + " Kafka 3.0",
          config.topic());
      canDescribeProducers = false;
      partitions.clear();
    }
    partitions.addAll(topics.listPartitions(config.getCursorTopic()));
    return partitions;
  }

  private List<OpenTransaction> fetchOpenTransactions(
      TransactionDescription owner, List<TopicPartition> partitions) throws InterruptedException {
    List<OpenTransaction> transactions = new ArrayList<>();
    await(admin.describeProducers(partitions).all())
        .forEach(
            (partition, state) ->
                state.activeProducers().stream()
                    .filter(producer -> producer.producerId() == owner.producerId())
                    .filter(producer -> producer.currentTransactionStartOffset().isPresent())
                    .forEach(
                        producer -> transactions.add(new OpenTransaction(partition, producer))));
    return transactions;
  }

  private TransactionOutcome fetchOutcome(
      OpenTransaction transaction, TransactionDescription coordinatorState)
      throws InterruptedException {
    FinalizedVersionRange version =
        await(admin.describeFeatures().featureMetadata())
            .finalizedFeatures()
            .get("transaction.version");
    if (version == null || version.maxVersionLevel() < 2) {
      return TransactionOutcome.UNKNOWN;
    }
    return TransactionOutcome.inferOutcome(
        transaction.producer.producerEpoch(),
        coordinatorState.state(),
        coordinatorState.producerEpoch());
  }

  /** The partition refuses the marker if a later producer epoch has written to it meanwhile. */
  private void writeAbortMarker(OpenTransaction transaction)
      throws RelayException, InterruptedException {
    ProducerState producer = transaction.producer;
    AbortTransactionSpec marker =
        new AbortTransactionSpec(
            transaction.partition,
            producer.producerId(),
            (short) producer.producerEpoch(),
            producer.coordinatorEpoch().orElse(0));
    try {
      await(admin.abortTransaction(marker).all());
    } catch (ClusterAuthorizationException e) {
      throw new RelayException(
          ("Kafka lost the abort marker of %s; run [kafka-transactions abort] for it, or grant the"
                  + " relay [Alter] on the cluster")
              .formatted(transaction),
          e);
    }
    LOGGER.warn("Kafka lost the abort marker of {}; the relay has written it", transaction);
  }

  /**
   * Kafka has no API to write a commit marker, but the next commit in the partition has its effect.
   * The cursor topic is left to the operator, because an abort there could discard the cursor.
   */
  private void checkCommittable(OpenTransaction transaction, TransactionOutcome outcome)
      throws RelayException {
    if (outcome != TransactionOutcome.COMMITTED
        || transaction.partition.topic().equals(config.getCursorTopic())) {
      throw new RelayException(
          ("Kafka lost the marker of %s, whose outcome is [%s], so continuing could repeat or lose"
                  + " events. [kafka-transactions abort] unblocks the partition, but discards the"
                  + " transaction's records even if it has committed")
              .formatted(transaction, outcome));
    }
    LOGGER.warn(
        "Kafka lost the commit marker of {}; readers wait for the partition's next commit",
        transaction);
  }
}
