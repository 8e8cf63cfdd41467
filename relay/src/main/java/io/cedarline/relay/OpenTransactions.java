package io.cedarline.relay;

import static io.cedarline.relay.Topics.await;
import static java.util.Objects.requireNonNull;

import io.cedarline.relay.EventOffsets.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds transactions that have ended at their coordinator, but are still open in a partition. Kafka
 * 4.4.0 drops the commit or abort marker of a partition that has no leader. The records then block
 * {@code read_committed} readers, and take the outcome of the producer's next transaction in that
 * partition. The relay's thread owns an instance.
 */
final class OpenTransactions {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenTransactions.class);
  private static final long MAX_POLL_INTERVAL_MILLIS = 100;

  /** A stopped broker stays among the in-sync replicas for about this long. */
  private static final int REPLICA_TIMEOUT_MILLIS = 10_000;

  record OpenTransaction(TopicPartition partition, ProducerState producer) {
    long getStartOffset() {
      return producer.currentTransactionStartOffset().orElseThrow();
    }

    boolean startsAtAnyOf(List<Range> ranges) {
      return ranges.stream()
          .anyMatch(
              range ->
                  range.partition() == partition.partition() && range.start() == getStartOffset());
    }

    @Override
    public String toString() {
      return "the transaction at offset %d of partition [%s]"
          .formatted(getStartOffset(), partition);
    }
  }

  private final Admin admin;

  /** Only for requests to a given broker: a client that has cached the leader sends them there. */
  private final Admin replicaAdmin;

  private final PartitionReader committedReader;
  private final String transactionalId;

  OpenTransactions(
      Admin admin, Admin replicaAdmin, PartitionReader committedReader, String transactionalId) {
    this.replicaAdmin = replicaAdmin;
    this.admin = admin;
    this.committedReader = committedReader;
    this.transactionalId = transactionalId;
  }

  /** Refuses brokers that cannot describe transactions. */
  TransactionState fetchTransactionState() throws RelayException, InterruptedException {
    try {
      return fetchCoordinatorState().state();
    } catch (TransactionalIdNotFoundException _) {
      return TransactionState.UNKNOWN;
    } catch (UnsupportedVersionException e) {
      throw new RelayException(
          "the relay needs Kafka 3.0 or later, because older brokers can lose or repeat events"
              + " undetectably; upgrade the brokers",
          e);
    }
  }

  /** Also waits until each of {@code partitions} has a leader that can receive a marker. */
  void checkReadPermission(List<TopicPartition> partitions) throws InterruptedException {
    try {
      fetchProducers(partitions);
    } catch (TopicAuthorizationException _) {
      throw new TopicAuthorizationException(
          "the relay needs the [Read] permission for topic [%s]"
              .formatted(partitions.getFirst().topic()));
    }
  }

  long fetchProducerId() throws InterruptedException {
    return fetchCoordinatorState().producerId();
  }

  /** Returns those of all producers. Deposed leaders can add or hide one. */
  List<OpenTransaction> fetchOpenTransactions(List<TopicPartition> partitions)
      throws InterruptedException {
    List<OpenTransaction> transactions = new ArrayList<>();
    fetchProducers(partitions)
        .forEach(
            (partition, state) ->
                state.activeProducers().stream()
                    .filter(producer -> producer.currentTransactionStartOffset().isPresent())
                    .map(producer -> new OpenTransaction(partition, producer))
                    .filter(this::holdsStableOffset)
                    .forEach(transactions::add));
    return transactions;
  }

  /** Retention advances the last stable offset to the log's start, even within a transaction. */
  private boolean holdsStableOffset(OpenTransaction transaction) {
    return committedReader.fetchEndOffset(transaction.partition)
        <= Math.max(
            transaction.getStartOffset(), committedReader.fetchStartOffset(transaction.partition));
  }

  /**
   * Returns the partitions in which a commit of the current transaction, whose records are within
   * {@code ranges}, might also commit earlier records.
   */
  Set<TopicPartition> findEarlierTransactions(Map<TopicPartition, Range> ranges)
      throws InterruptedException {
    TransactionDescription current = fetchCoordinatorState();
    return findOpenBefore(
        ranges,
        Range::start,
        current.producerId(),
        current.producerEpoch(),
        partitions -> List.of(fetchProducers(partitions)));
  }

  /** Returns the coordinator's state once it has written or dropped each marker of a commit. */
  TransactionDescription awaitCommitCompletion() throws InterruptedException {
    TransactionDescription current = fetchCoordinatorState();
    for (long delayMillis = 1;
        current.state() == TransactionState.PREPARE_COMMIT;
        delayMillis = Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MILLIS)) {
      Thread.sleep(delayMillis);
      current = fetchCoordinatorState();
    }
    return current;
  }

  /**
   * Returns the partitions that might lack the marker of the completed commit in the producer epoch
   * before {@code current}, whose records are within {@code ranges}.
   */
  Set<TopicPartition> findMissingMarkers(
      Map<TopicPartition, Range> ranges, TransactionDescription current)
      throws InterruptedException {
    // The marker has an offset too.
    return findOpenBefore(
        ranges,
        range -> range.end() + 1,
        current.producerId(),
        current.producerEpoch() - 1,
        partitions -> fetchProducersOfReplicas(partitions, ranges));
  }

  private interface ProducerSource {
    List<Map<TopicPartition, PartitionProducerState>> fetchStates(Set<TopicPartition> partitions)
        throws InterruptedException;
  }

  /**
   * Returns the partitions without a proof that the producer has no open transaction before {@code
   * limit}. The proof is the last stable offset or, if another producer holds that back, the states
   * from {@code source}, on brokers that have seen {@code minEpoch}. An earlier leader can provide
   * neither.
   */
  private Set<TopicPartition> findOpenBefore(
      Map<TopicPartition, Range> ranges,
      ToLongFunction<Range> limit,
      long producerId,
      int minEpoch,
      ProducerSource source)
      throws InterruptedException {
    Set<TopicPartition> unproven = new HashSet<>();
    Set<TopicPartition> behindOtherRecords = new HashSet<>();
    committedReader
        .fetchEndOffsets(ranges.keySet())
        .forEach(
            (partition, stableOffset) -> {
              Range range = requireNonNull(ranges.get(partition));
              if (stableOffset < limit.applyAsLong(range)) {
                (stableOffset == range.start() ? unproven : behindOtherRecords).add(partition);
              }
            });
    for (Map<TopicPartition, PartitionProducerState> states :
        source.fetchStates(behindOtherRecords)) {
      states.forEach(
          (partition, state) -> {
            long limitOffset = limit.applyAsLong(requireNonNull(ranges.get(partition)));
            if (state.activeProducers().stream()
                .filter(each -> each.producerId() == producerId)
                .filter(each -> each.producerEpoch() >= minEpoch)
                .map(ProducerState::currentTransactionStartOffset)
                .noneMatch(startOffset -> startOffset.orElse(limitOffset) >= limitOffset)) {
              unproven.add(partition);
            }
          });
    }
    return unproven;
  }

  /**
   * Returns the answer of each replica, because a leader also reports a marker that no follower
   * has, and that its successor would lack. A replica that is not listed as in sync may be that
   * successor, because the list can be stale. Its partition has no answers: this waits until the
   * last stable offset has passed its range, or throws a {@link KafkaException}.
   */
  private List<Map<TopicPartition, PartitionProducerState>> fetchProducersOfReplicas(
      Set<TopicPartition> partitions, Map<TopicPartition, Range> ranges)
      throws InterruptedException {
    if (partitions.isEmpty()) {
      return List.of();
    }
    Map<String, TopicDescription> topics =
        await(
            admin
                .describeTopics(partitions.stream().map(TopicPartition::topic).distinct().toList())
                .allTopicNames());
    Map<Integer, List<TopicPartition>> partitionsByBroker = new HashMap<>();
    for (TopicPartition partition : partitions) {
      TopicPartitionInfo info =
          requireNonNull(topics.get(partition.topic())).partitions().get(partition.partition());
      if (info.isr().size() < info.replicas().size()) {
        long endOffset = requireNonNull(ranges.get(partition)).end();
        committedReader.readRange(partition, endOffset, endOffset + 1, _ -> {});
        continue;
      }
      info.isr()
          .forEach(
              node ->
                  partitionsByBroker
                      .computeIfAbsent(node.id(), _ -> new ArrayList<>())
                      .add(partition));
    }
    List<Map<TopicPartition, PartitionProducerState>> states = new ArrayList<>();
    for (Map.Entry<Integer, List<TopicPartition>> entry : partitionsByBroker.entrySet()) {
      DescribeProducersOptions options =
          new DescribeProducersOptions().brokerId(entry.getKey()).timeoutMs(REPLICA_TIMEOUT_MILLIS);
      states.add(await(replicaAdmin.describeProducers(entry.getValue(), options).all()));
    }
    return states;
  }

  /** Ends a transaction of a former producer id, which no new transaction can reach. */
  void writeAbortMarker(OpenTransaction transaction) throws RelayException, InterruptedException {
    ProducerState producer = transaction.producer;
    AbortTransactionSpec marker =
        new AbortTransactionSpec(
            transaction.partition,
            producer.producerId(),
            (short) producer.producerEpoch(),
            producer.coordinatorEpoch().orElse(0));
    try {
      await(admin.abortTransaction(marker).all());
      LOGGER.warn("Kafka lost the marker of {}, now aborted", transaction);
    } catch (ClusterAuthorizationException e) {
      throw new RelayException(
          ("Kafka lost the marker of %s, whose producer id has expired; run [kafka-transactions"
                  + " abort] for it, or grant the relay [Alter] on the cluster")
              .formatted(transaction),
          e);
    }
  }

  private Map<TopicPartition, PartitionProducerState> fetchProducers(
      Collection<TopicPartition> partitions) throws InterruptedException {
    return partitions.isEmpty() ? Map.of() : await(admin.describeProducers(partitions).all());
  }

  private TransactionDescription fetchCoordinatorState() throws InterruptedException {
    return await(admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
  }
}
