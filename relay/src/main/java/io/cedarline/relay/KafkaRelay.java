package io.cedarline.relay;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.feed.FeedProcessor;
import io.cedarline.client.feed.ReadOptions;
import io.cedarline.client.http.ApiException;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays one consumer into one topic, in sessions. A session starts a producer epoch, which fences
 * all earlier ones and resolves their transaction, commits a record to the cursor topic, and only
 * then reads the cursor. Every Kafka failure ends the session, so no code has to guess whether a
 * transaction committed. The thread that calls {@link #run} owns the state.
 */
public final class KafkaRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaRelay.class);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private static final List<Class<? extends KafkaException>> PERMANENT_FAILURES =
      List.of(
          ConfigException.class,
          InvalidConfigurationException.class,
          PolicyViolationException.class,
          RecordTooLargeException.class);

  private interface StartTransaction {
    void run() throws RelayException, InterruptedException;
  }

  private final FeedConsumer consumer;
  private final RelayConfig config;
  private final TransactionLimits limits;
  private final IntConsumer eventCountListener;
  private final String relayId = UUID.randomUUID().toString();
  private final Lock commitLock = new ReentrantLock(true);
  private boolean hasConnected;

  /** Whether this relay has created the event topic, and has not claimed the cursor since. */
  private boolean isTopicNew;

  /** The topic's at the first session, or 0. Only for that count is the option a consent. */
  private int initialPartitionCount;

  /** The consumers from before a restore whose cursors the cluster still accepts. */
  private List<String> formerConsumerUuids = List.of();

  /** The id of the cursor topic in which this relay last claimed the cursor, or empty. */
  private String claimedCursorTopicId = "";

  /** The id of the cursor topic to which {@link #sessionOffset} refers. */
  private String sessionCursorTopicId = "";

  /** The offset of this relay's last committed session record. */
  private long sessionOffset = CursorLog.NO_OFFSET;

  /** {@code eventCountListener} receives the number of events of each committed transaction. */
  public KafkaRelay(FeedConsumer consumer, RelayConfig config, IntConsumer eventCountListener) {
    this.consumer = consumer;
    this.config = config;
    limits = new TransactionLimits(KafkaClients.findTransactionTimeout(config));
    this.eventCountListener = eventCountListener;
  }

  /** Runs through outages of either side. It returns only if another relay has taken over. */
  public void run() throws IOException, InterruptedException {
    String consumerUuid = fetchConsumerUuid();
    checkReadPermission();
    CursorLog cursors = new CursorLog(config, consumer.getName());
    ApiException feedFailure = null;
    TakeoverTimer takeover = new TakeoverTimer();
    while (true) {
      try (KafkaConnection kafka = connectToKafka()) {
        TransactionState state = kafka.getTransactions().fetchTransactionState();
        boolean awaitsTakeover =
            takeover.isFenced() && takeover.continueWaiting(state, System.nanoTime());
        isTopicNew |= kafka.getTopics().prepareTopics();
        Topics.Ids topicIds = kafka.getTopics().fetchIds();
        if (isSuperseded(cursors, consumerUuid, topicIds)) {
          return;
        }
        if (feedFailure != null) {
          throw feedFailure;
        }
        if (awaitsTakeover) {
          Thread.sleep(RETRY_DELAY);
        } else {
          feedFailure = runSession(kafka, topicIds, cursors, consumerUuid);
        }
      } catch (KafkaException e) {
        checkRetryable(e);
        LOGGER.warn("{}: {}; retrying", config, describeFailure(e));
        if (isFencing(e)) {
          takeover.recordFencing(System.nanoTime());
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * Interrupts {@code relayThread} from another thread, but waits up to {@code timeout} for a
   * commit in progress. Once its events have expired, only its record of the markers shows their
   * delivery.
   */
  public void interruptBetweenCommits(Thread relayThread, Duration timeout)
      throws InterruptedException {
    boolean isLocked = commitLock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS);
    try {
      relayThread.interrupt();
    } finally {
      if (isLocked) {
        commitLock.unlock();
      }
    }
  }

  private String fetchConsumerUuid() throws IOException {
    JsonNode status = consumer.fetchStatus();
    if (status.has("sink")) {
      throw new RelayException(
          "a relay needs a pull consumer, but [" + consumer.getName() + "] has a sink");
    }
    formerConsumerUuids = status.path("former_uuids").valueStream().map(JsonNode::asText).toList();
    return status.path("uuid").asText();
  }

  /** A relay without the permission must fail before it fences a relay that has it. */
  private void checkReadPermission() throws IOException {
    try {
      consumer.readPage(null, ReadOptions.DEFAULT.withMaxEventCount(1).withMaxWait(Duration.ZERO));
    } catch (ApiException e) {
      // The session handles every other status, such as that of a paused consumer.
      if (e.getStatus() == HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
    }
  }

  private KafkaConnection connectToKafka() throws RelayException {
    try {
      KafkaConnection kafka = new KafkaConnection(config, consumer.getName());
      hasConnected = true;
      return kafka;
    } catch (KafkaException e) {
      if (hasConnected) {
        throw e;
      }
      throw new RelayException("invalid Kafka configuration: " + describeFailure(e), e);
    }
  }

  /** Kafka reports a newer relay and an expired transaction alike; the cursor's writer differs. */
  private boolean isSuperseded(CursorLog cursors, String consumerUuid, Topics.Ids topicIds)
      throws RelayException {
    // All records of a recreated cursor topic are newer than the session record.
    long startOffset = topicIds.cursorTopicId().equals(sessionCursorTopicId) ? sessionOffset : 0;
    return sessionOffset != CursorLog.NO_OFFSET
        && cursors.hasNewerOwner(CursorRecord.of(consumerUuid, relayId, null), startOffset);
  }

  /** Returns the cluster's refusal, which a newer relay can cause by releasing history. */
  private ApiException runSession(
      KafkaConnection kafka, Topics.Ids topicIds, CursorLog cursors, String consumerUuid)
      throws IOException, InterruptedException {
    Topics topics = kafka.getTopics();
    // A reassignment adds replicas temporarily, which must not stop a running relay.
    if (!topicIds.cursorTopicId().equals(claimedCursorTopicId)) {
      topics.checkCursorReplication();
    }
    for (String topic : List.of(config.topic(), config.getCursorTopic())) {
      kafka.getTransactions().checkReadPermission(topics.listPartitions(topic));
    }
    int maxMessageBytes = topics.fetchMaxMessageBytes();
    Producer<byte[], byte[]> producer =
        KafkaClients.createProducer(
            config, consumer.getName(), maxMessageBytes, limits.getTimeout());
    try {
      producer.initTransactions();
      SessionProducer session = new SessionProducer(producer, config, kafka.getTransactions());
      TransactionalStore store =
          openStore(kafka, topicIds, session, cursors, consumerUuid, maxMessageBytes);
      claimedCursorTopicId = topicIds.cursorTopicId();
      isTopicNew = false;
      LOGGER.info("relaying consumer [{}] to topic [{}]", consumer.getName(), config.topic());
      new FeedProcessor(
              consumer, () -> ReadOptions.DEFAULT.withMaxEventCount(limits.getMaxEventCount()))
          .run(store);
      throw new IllegalStateException("the feed processor returned");
    } catch (ApiException e) {
      return e;
    } catch (InterruptException e) {
      throw convertInterrupt(e);
    } catch (KafkaException e) {
      if (streamCauses(e).anyMatch(RecordTooLargeException.class::isInstance)) {
        checkMessageLimit(topics, maxMessageBytes);
      }
      if (isTimeoutRefusal(e) && !limits.tryLowerTimeout()) {
        throw new RelayException(
            "Kafka refused the transaction timeout of %d ms; raise the brokers' [transaction.max.timeout.ms], or set a lower [transaction.timeout.ms] in --kafka-config"
                .formatted(limits.getTimeout().toMillis()),
            e);
      }
      throw e;
    } finally {
      cursors.closeProducer();
      producer.close(CLOSE_TIMEOUT);
    }
  }

  /** Rewrites the cursor under this relay's id, together with the events that Kafka discarded. */
  private TransactionalStore openStore(
      KafkaConnection kafka,
      Topics.Ids topicIds,
      SessionProducer producer,
      CursorLog cursors,
      String consumerUuid,
      int maxMessageBytes)
      throws IOException, InterruptedException {
    Topics topics = kafka.getTopics();
    SessionRecovery recovery =
        new SessionRecovery(kafka, config.topic(), topicIds.eventTopicId(), cursors, producer);
    runStartTransaction(
        () ->
            sessionOffset =
                recovery.commitSessionRecord(CursorRecord.of(consumerUuid, relayId, null)));
    sessionCursorTopicId = topicIds.cursorTopicId();
    CommitRecovery.State state = recovery.recoverState(sessionOffset);
    if (state.isTopicReplaced()) {
      topics.checkReplacedEventTopic();
    }
    CursorRecord cursor = findStartCursor(recovery, state.cursor(), consumerUuid);
    int partitionCount = selectPartitionCount(topics, state.partitionCount());
    PageWriter writer =
        new PageWriter(
            producer, cursors, topics, topicIds, commitLock, partitionCount, state.cursorOffset());
    runStartTransaction(() -> recovery.abortOpenTransactions(writer, cursor, state));

    FeedConsumer retryingConsumer =
        consumer.withRetryPolicy(
            RetryPolicy.withoutTimeout(problem -> LOGGER.warn("{}; retrying", problem)));
    IntFunction<EventEncoder> encoderFactory =
        count ->
            new EventEncoder(
                config, maxMessageBytes, () -> checkMessageLimit(topics, maxMessageBytes), count);
    List<ProducerRecord<byte[], byte[]>> events =
        recovery.readUndeliveredEvents(state.undelivered(), retryingConsumer, encoderFactory);
    runStartTransaction(() -> writer.commitEvents(cursor, events, state.undelivered().page()));
    return new TransactionalStore(
        retryingConsumer,
        writer,
        encoderFactory.apply(partitionCount),
        CursorRecord.of(consumerUuid, relayId, cursor.cursor()),
        limits,
        eventCountListener);
  }

  /** Such a transaction cannot shrink, so it gets a longer timeout if it expires. */
  private void runStartTransaction(StartTransaction transaction)
      throws RelayException, InterruptedException {
    long startNanos = System.nanoTime();
    try {
      transaction.run();
    } catch (KafkaException e) {
      if (isFencing(e) || streamCauses(e).anyMatch(InvalidTxnStateException.class::isInstance)) {
        limits.recordFailure(1, Duration.ofNanos(System.nanoTime() - startNanos));
      }
      throw e;
    }
  }

  /** Ends the session if the limit has changed, because its producer is configured for it. */
  private static void checkMessageLimit(Topics topics, int maxMessageBytes) {
    try {
      if (topics.fetchMaxMessageBytes() != maxMessageBytes) {
        throw new KafkaException("[max.message.bytes] is no longer " + maxMessageBytes);
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /**
   * Added partitions would move keys, so that a reader could get a document's events out of order.
   */
  private int selectPartitionCount(Topics topics, int storedCount) throws InterruptedException {
    int currentCount = topics.listPartitions(config.topic()).size();
    if (initialPartitionCount == 0) {
      initialPartitionCount = currentCount;
    }
    if (storedCount == 0
        || storedCount >= currentCount
        || (Objects.equals(config.partitionCount(), currentCount)
            && currentCount == initialPartitionCount)) {
      return currentCount;
    }
    LOGGER.warn(
        "the relay writes to {} of the {} partitions of topic [{}], to keep the order of events;"
            + " stop it, let the readers catch up, and start it with --partitions {}",
        storedCount,
        currentCount,
        config.topic(),
        currentCount);
    return storedCount;
  }

  private CursorRecord findStartCursor(
      SessionRecovery recovery, @Nullable CursorRecord stored, String consumerUuid)
      throws RelayException, InterruptedException {
    if (stored != null
        && (stored.consumerUuid().equals(consumerUuid)
            || formerConsumerUuids.contains(stored.consumerUuid()))) {
      // The cursor of a restored consumer's predecessor stays valid if the restore is repeated.
      return CursorRecord.of(
          stored.cursor() == null ? consumerUuid : stored.consumerUuid(), relayId, stored.cursor());
    }
    // The option is no consent to the loss of a cursor that this relay has written.
    if ((claimedCursorTopicId.isEmpty() && consumerUuid.equals(config.acceptedConsumerUuid()))
        || (stored == null && (isTopicNew || !recovery.hasRecords()))) {
      return CursorRecord.of(consumerUuid, relayId, null);
    }
    String problem =
        stored == null
            ? "topic [%s] has records, but topic [%s] has no cursor for consumer [%s]"
            : "the cursor for topic [%s] in topic [%s] belongs to an earlier consumer named [%s]";
    throw new RelayException(
        problem.formatted(config.topic(), config.getCursorTopic(), consumer.getName())
            + ", so events may be missing or repeated. To start at the consumer's committed"
            + " position anyway, pass --accept-consumer "
            + consumerUuid);
  }

  /** The producer reports this error only in the message of a plain {@link KafkaException}. */
  private static boolean isTimeoutRefusal(KafkaException failure) {
    return describeFailure(failure).contains(Errors.INVALID_TRANSACTION_TIMEOUT.message());
  }

  private static boolean isFencing(KafkaException failure) {
    return streamCauses(failure)
        .anyMatch(
            cause ->
                cause instanceof ProducerFencedException
                    || cause instanceof InvalidProducerEpochException);
  }

  private void checkRetryable(KafkaException failure) throws RelayException, InterruptedException {
    if (failure instanceof InterruptException interrupt) {
      throw convertInterrupt(interrupt);
    }
    // A new client reports an unresolvable host name as an error in properties that have worked.
    if (streamCauses(failure)
        .filter(
            cause -> sessionOffset == CursorLog.NO_OFFSET || !(cause instanceof ConfigException))
        .anyMatch(cause -> PERMANENT_FAILURES.stream().anyMatch(type -> type.isInstance(cause)))) {
      throw new RelayException("Kafka refused the relay: " + describeFailure(failure), failure);
    }
  }

  /** Clears the thread's flag, so that a closing producer can still abort its transaction. */
  private static InterruptedException convertInterrupt(InterruptException interrupt) {
    Thread.interrupted();
    return new InterruptedException(interrupt.getMessage());
  }

  private static String describeFailure(Throwable failure) {
    return streamCauses(failure).toList().getLast().toString();
  }

  private static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }
}
