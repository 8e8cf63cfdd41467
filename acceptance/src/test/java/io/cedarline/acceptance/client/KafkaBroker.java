package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A Kafka broker in a process of its own, shared by the tests of one class. */
public final class KafkaBroker implements BeforeAllCallback, AfterAllCallback {

  private static final int CONTROLLER_ID = 1;

  private final Uuid clusterId = Uuid.randomUuid();
  private final List<CommandProcess> startedNodes = new ArrayList<>();
  private Path directory;
  private PortBlock ports;
  private CommandProcess process;
  private Admin admin;
  private boolean hasProxy;
  private List<String> formatOptions = List.of();
  private KafkaProxy proxy;

  /** The first broker advertises a proxy. {@code formatOptions} are for {@code kafka-storage}. */
  static KafkaBroker createWithProxy(String... formatOptions) {
    KafkaBroker broker = new KafkaBroker();
    broker.hasProxy = true;
    broker.formatOptions = List.of(formatOptions);
    return broker;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Path.of("target", "brokers", context.getRequiredTestClass().getSimpleName());
    IOUtils.rm(directory);
    Files.createDirectories(directory);
    ports = PortBlock.reserve();
    if (hasProxy) {
      proxy = new KafkaProxy(ports.getBasePort(), getListenerPort());
    }
    formatStorage(CONTROLLER_ID);
    admin = Admin.create(createProperties(Map.of()));
    start();
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    admin.close(Duration.ZERO);
    startedNodes.forEach(CommandProcess::kill);
    IOUtils.close(proxy);
    ports.close();
    IOUtils.rm(directory.resolve("data"));
  }

  private void formatStorage(int nodeId) throws Exception {
    Path configFile = Files.writeString(getConfigFile(nodeId), formatConfig(nodeId));
    List<String> arguments =
        new ArrayList<>(List.of("format", "--cluster-id=" + clusterId, "--config=" + configFile));
    arguments.addAll(formatOptions);
    CommandProcess.Result format =
        CommandProcess.start(directory, "kafka.tools.StorageTool", arguments).awaitExit();
    assertThat(format.exitCode()).as(format.output()).isZero();
  }

  private String formatConfig(int nodeId) {
    int controllerPort = ports.getBasePort() + 1;
    boolean isController = nodeId == CONTROLLER_ID;
    String listeners =
        isController
            ? "PLAINTEXT://127.0.0.1:"
                + getListenerPort()
                + ",CONTROLLER://127.0.0.1:"
                + controllerPort
            : "PLAINTEXT://127.0.0.1:" + (ports.getBasePort() + nodeId);
    return """
    process.roles=%s
    node.id=%d
    listeners=%s
    advertised.listeners=%s
    controller.listener.names=CONTROLLER
    controller.quorum.voters=1@127.0.0.1:%d
    log.dirs=%s
    authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
    allow.everyone.if.no.acl.found=true
    auto.create.topics.enable=false
    log.cleaner.dedupe.buffer.size=4194304
    transaction.state.log.replication.factor=1
    transaction.state.log.min.isr=1
    transaction.state.log.num.partitions=1
    transaction.abort.timed.out.transaction.cleanup.interval.ms=500
    """
        .formatted(
            isController ? "broker,controller" : "broker",
            nodeId,
            listeners,
            isController ? "PLAINTEXT://" + getAddress() : listeners,
            controllerPort,
            directory.resolve("data/" + nodeId));
  }

  private int getListenerPort() {
    return ports.getBasePort() + (hasProxy ? PortBlock.PORT_COUNT - 1 : 0);
  }

  private Path getConfigFile(int nodeId) {
    return directory.resolve("server-" + nodeId + ".properties");
  }

  void start() throws Exception {
    process = startNode(CONTROLLER_ID);
  }

  /** Adds a broker with a {@code nodeId} of 2 or more, until the end of the test class. */
  public CommandProcess addBroker(int nodeId) throws Exception {
    formatStorage(nodeId);
    return startNode(nodeId);
  }

  CommandProcess startNode(int nodeId) throws Exception {
    CommandProcess node =
        CommandProcess.start(directory, "kafka.Kafka", List.of(getConfigFile(nodeId).toString()));
    startedNodes.add(node);
    Polling.waitUntil(
        "the broker has started",
        () -> {
          String output = Files.readString(node.outputFile());
          assertThat(node.process().isAlive()).as(output).isTrue();
          return output.contains("Kafka Server started");
        });
    return node;
  }

  void kill() {
    process.kill();
  }

  public String getAddress() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  KafkaProxy getProxy() {
    return proxy;
  }

  String readLog() throws IOException {
    return Files.readString(process.outputFile());
  }

  /** Before other brokers are added, this makes the first the coordinator of all transactions. */
  public void createTransactionLog() {
    try (KafkaProducer<String, String> producer = createProducer("setup")) {
      producer.initTransactions();
    }
  }

  boolean hasLeader(String topic) throws ExecutionException, InterruptedException {
    Node leader =
        admin
            .describeTopics(List.of(topic))
            .allTopicNames()
            .get()
            .get(topic)
            .partitions()
            .getFirst()
            .leader();
    return leader != null && !leader.isEmpty();
  }

  public Admin getAdmin() {
    return admin;
  }

  private Map<String, Object> createProperties(Map<String, Object> additions) {
    Map<String, Object> properties = new HashMap<>(additions);
    properties.put("bootstrap.servers", getAddress());
    return properties;
  }

  KafkaProducer<String, String> createProducer(String transactionalId) {
    return new KafkaProducer<>(
        createProperties(Map.of("transactional.id", transactionalId)),
        new StringSerializer(),
        new StringSerializer());
  }

  void writeTombstone(String topic, String key) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            createProperties(Map.of()), new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, key, null)).get();
    }
  }

  /** Deletes the records of the first partition, as retention does. */
  void deleteRecords(String topic) throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
        .all()
        .get();
  }

  void setReadPermission(String topic, boolean isAllowed) throws Exception {
    ResourcePattern pattern = new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
    List<AclBinding> bindings =
        Stream.of(AclOperation.WRITE, AclOperation.DESCRIBE_CONFIGS)
            .map(
                operation ->
                    new AclBinding(
                        pattern,
                        new AccessControlEntry("User:*", "*", operation, AclPermissionType.ALLOW)))
            .toList();
    if (isAllowed) {
      admin.deleteAcls(bindings.stream().map(AclBinding::toFilter).toList()).all().get();
    } else {
      admin.createAcls(bindings).all().get();
    }
    Polling.waitUntil("the leader has applied the ACLs", () -> canRead(topic) == isAllowed);
  }

  private boolean canRead(String topic) throws InterruptedException {
    try {
      hasOpenTransaction(topic);
      return true;
    } catch (ExecutionException e) {
      assertThat(e).hasCauseInstanceOf(TopicAuthorizationException.class);
      return false;
    }
  }

  /** Returns the high watermark of the first partition, which needs no Read permission. */
  long fetchEndOffset(String topic) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  /** Returns whether a partition of {@code topic} has records of an open transaction. */
  boolean hasOpenTransaction(String topic) throws ExecutionException, InterruptedException {
    return admin.describeProducers(listPartitions(topic)).all().get().values().stream()
        .flatMap(partition -> partition.activeProducers().stream())
        .anyMatch(producer -> producer.currentTransactionStartOffset().isPresent());
  }

  private List<TopicPartition> listPartitions(String topic)
      throws ExecutionException, InterruptedException {
    return admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .stream()
        .map(partition -> new TopicPartition(topic, partition.partition()))
        .toList();
  }

  /** Returns all records that are visible now at {@code isolationLevel}. */
  List<ConsumerRecord<String, String>> readTopic(String topic, String isolationLevel)
      throws ExecutionException, InterruptedException {
    Map<String, Object> properties =
        createProperties(Map.of("isolation.level", isolationLevel, "fetch.max.wait.ms", 20));
    List<TopicPartition> partitions = listPartitions(topic);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (KafkaConsumer<String, String> reader =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      reader.assign(partitions);
      reader.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = reader.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> reader.position(each) < endOffsets.get(each))) {
        reader.poll(Duration.ofMillis(50)).forEach(records::add);
      }
    }
    return records;
  }
}
