package io.cedarline.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/**
 * The reading clients of one session. They are not reused, because a client that has found a
 * deposed leader gets no error that would refresh its metadata. The relay's thread owns it.
 */
final class KafkaConnection implements AutoCloseable {
  private final List<Runnable> closeActions = new ArrayList<>();
  private final Topics topics;
  private final OpenTransactions transactions;
  private final PartitionReader committedReader;
  private final PartitionReader uncommittedReader;

  KafkaConnection(RelayConfig config, String consumerName) {
    try {
      Admin admin = createAdmin(config);
      committedReader = new PartitionReader(config, IsolationLevel.READ_COMMITTED);
      closeActions.add(committedReader::close);
      uncommittedReader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED);
      closeActions.add(uncommittedReader::close);
      topics = new Topics(admin, config);
      transactions =
          new OpenTransactions(
              admin,
              createAdmin(config),
              committedReader,
              config.formatTransactionalId(consumerName));
    } catch (KafkaException e) {
      close();
      throw e;
    }
  }

  private Admin createAdmin(RelayConfig config) {
    Admin admin = KafkaClients.createAdmin(config);
    // Without a timeout, this would wait for the calls to an unreachable broker.
    closeActions.add(() -> admin.close(Duration.ZERO));
    return admin;
  }

  Topics getTopics() {
    return topics;
  }

  OpenTransactions getTransactions() {
    return transactions;
  }

  PartitionReader getCommittedReader() {
    return committedReader;
  }

  PartitionReader getUncommittedReader() {
    return uncommittedReader;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
