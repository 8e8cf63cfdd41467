package io.cedarline.relay;

import static io.cedarline.relay.Topics.await;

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

  LostMarkerRecovery(Admin admin, Topics topics, RelayConfig config, String consumerName) {
    this.admin = admin;
    this.topics = topics;
    this.config = config;
    transactionalId = config.formatTransactionalId(consumerName);
  }

  /**
   * Starts the epoch of {@code producer}, whose commits then cannot include aborted records.
   * Returns the first offset of each committed transaction that is still open.
   */
  Map<TopicPartition, Long> initTransactions(Producer<?, ?> producer)
      throws RelayException, InterruptedException {
    // A new epoch erases the last outcome from the coordinator, so the repair comes first.
    TransactionDescription previous = fetchCoordinatorState();
    if (previous == null) {
      producer.initTransactions();
      return Map.of();
    }
    // In every state, this waits until each partition has a leader to receive a marker.
    for (OpenTransaction transaction : fetchOpenTransactions(previous.producerId())) {
      if (previous.state() == TransactionState.COMPLETE_ABORT
          && fetchOutcome(transaction, previous) == TransactionOutcome.ABORTED) {
        writeAbortMarker(transaction);
      }
    }
    producer.initTransactions();
    Map<TopicPartition, Long> openOffsets = new HashMap<>();
    for (OpenTransaction transaction : fetchOpenTransactions(previous.producerId())) {
      // A higher epoch can belong to a newer relay.
      if (transaction.producer.producerEpoch() <= previous.producerEpoch()) {
        checkCommittable(transaction, fetchOutcome(transaction, previous));
        openOffsets.put(
            transaction.partition,
            transaction.producer.currentTransactionStartOffset().orElseThrow());
      }
    }
    return openOffsets;
  }

  /** Returns false if the last transaction is complete, and no producer epoch has begun since. */
  boolean mayHaveActiveProducer() throws InterruptedException {
    TransactionDescription description = fetchCoordinatorState();
    return description == null
        || (description.state() != TransactionState.COMPLETE_ABORT
            && description.state() != TransactionState.COMPLETE_COMMIT);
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

  private List<OpenTransaction> fetchOpenTransactions(long producerId) throws InterruptedException {
    List<OpenTransaction> transactions = new ArrayList<>();
    for (String topic : List.of(config.topic(), config.getCursorTopic())) {
      try {
        await(admin.describeProducers(topics.listPartitions(topic)).all())
            .forEach(
                (partition, state) ->
                    state.activeProducers().stream()
                        .filter(producer -> producer.producerId() == producerId)
                        .filter(producer -> producer.currentTransactionStartOffset().isPresent())
                        .forEach(
                            producer ->
                                transactions.add(new OpenTransaction(partition, producer))));
      } catch (TopicAuthorizationException _) {
        LOGGER.warn(
            "cannot check topic [{}] for lost transaction markers without the [Read] permission",
            topic);
      }
    }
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
