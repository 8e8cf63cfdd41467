package io.cedarline.cli.relay;

import io.cedarline.client.feed.FeedConsumer;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.RetryPolicy;
import io.cedarline.launcher.support.ConnectionOptions;
import io.cedarline.launcher.support.Foreground;
import io.cedarline.launcher.support.ProgressBar;
import io.cedarline.launcher.support.TextFiles;
import io.cedarline.relay.KafkaRelay;
import io.cedarline.relay.RelayConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cedarline relay kafka}. */
@Command(
    name = "kafka",
    description =
        "Writes a pull consumer's events to a Kafka topic exactly once, keyed by document id, until"
            + " it is stopped. Read the topic with isolation.level=read_committed.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "1:The relay cannot continue; the message says what to change.",
      "3:Another relay has taken over this consumer and topic."
    })
public final class KafkaRelayCommand implements Callable<Integer> {
  private static final int SUPERSEDED_EXIT_CODE = 3;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "CONSUMER", description = "An existing pull consumer.")
  private String consumer;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT,...",
      required = true,
      description = "Kafka brokers.")
  private String bootstrapServers;

  @Option(
      names = "--topic",
      paramLabel = "TOPIC",
      required = true,
      description = "Receives the events. The cursor is kept in TOPIC.cursors.")
  private String topic;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Creates the topic with N partitions if it does not exist.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file for the Kafka clients, for TLS, SASL or compression.")
  private @Nullable Path kafkaConfigFile;

  @Option(
      names = "--tombstones",
      description = "Follows each delete event with a null value, for compacted topics.")
  private boolean writesTombstones;

  @Option(
      names = "--omit-oversized-documents",
      description =
          "Sends an event above the topic's max.message.bytes without its documents, instead of"
              + " stopping.")
  private boolean omitsOversizedDocuments;

  @Option(
      names = "--accept-consumer",
      paramLabel = "UUID",
      description =
          "Lets the consumer with this UUID start on a topic with other records, such as those of"
              + " an earlier consumer with its name.")
  private @Nullable String acceptedConsumerUuid;

  @Option(
      names = "--replay-page",
      paramLabel = "OFFSET",
      description = "Writes the expired events of the page that the relay's error names again.")
  private @Nullable Long replayedPageOffset;

  @Option(
      names = "--skip-page",
      paramLabel = "OFFSET",
      description =
          "Takes the expired events of the page that the relay's error names as delivered.")
  private @Nullable Long skippedPageOffset;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    RelayConfig config =
        new RelayConfig(
            readKafkaProperties(),
            topic,
            partitionCount,
            writesTombstones,
            omitsOversizedDocuments,
            acceptedConsumerUuid,
            findPageDecision());
    ApiClient client = connection.createClient();
    FeedConsumer feed =
        new FeedConsumer(client, RetryPolicy.withTimeout(CONNECT_TIMEOUT), consumer);
    PrintWriter errorOutput = command.commandLine().getErr();
    CountDownLatch stopped = new CountDownLatch(1);
    try (ProgressBar progress = new ProgressBar(errorOutput, "Relayed events", 0)) {
      KafkaRelay relay = new KafkaRelay(feed, config, progress::advance);
      interruptOnExit(relay, stopped);
      relay.run();
    } catch (InterruptedException _) {
      return ExitCode.OK;
    } finally {
      stopped.countDown();
    }
    errorOutput.println("Another relay has taken over consumer [" + consumer + "].");
    errorOutput.flush();
    return SUPERSEDED_EXIT_CODE;
  }

  /** Lets SIGTERM abort an open transaction, which would block the topic's readers. */
  private static void interruptOnExit(KafkaRelay relay, CountDownLatch stopped) {
    Thread relayThread = Thread.currentThread();
    Foreground.closeOnExit(
        () -> {
          if (stopped.getCount() > 0) {
            relay.interruptBetweenCommits(relayThread, SHUTDOWN_TIMEOUT);
            stopped.await(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
          }
        });
  }

  private Map<String, String> readKafkaProperties() throws IOException {
    Properties file = new Properties();
    if (kafkaConfigFile != null) {
      file.load(new StringReader(TextFiles.readText(kafkaConfigFile)));
    }
    Map<String, String> properties = new TreeMap<>();
    file.stringPropertyNames().forEach(name -> properties.put(name, file.getProperty(name)));
    properties.put("bootstrap.servers", bootstrapServers);
    return properties;
  }

  private RelayConfig.@Nullable PageDecision findPageDecision() {
    if (replayedPageOffset == null) {
      return skippedPageOffset == null
          ? null
          : new RelayConfig.PageDecision(skippedPageOffset, false);
    }
    if (skippedPageOffset != null) {
      throw new IllegalArgumentException(
          "[--replay-page] and [--skip-page] cannot be used together");
    }
    return new RelayConfig.PageDecision(replayedPageOffset, true);
  }
}
