package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.LossyProxy.Fault.LOSE_RESPONSE;
import static io.cedarline.acceptance.client.LossyProxy.Fault.NONE;
import static io.cedarline.acceptance.client.LossyProxy.Fault.REJECT_ITEMS;
import static io.cedarline.acceptance.client.LossyProxy.Fault.REJECT_REQUEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cedarline.acceptance.client.LossyProxy.Fault;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.Npm;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.opensearch.IdempotentTransport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._helpers.bulk.BulkIngester;
import org.opensearch.client.opensearch._helpers.bulk.BulkListener;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.BulkResponse;
import org.opensearch.client.transport.BackoffPolicy;
import org.opensearch.client.transport.TransportOptions;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Transport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** The official clients write through a lossy proxy, with and without their idempotency hooks. */
class OfficialClientRetryIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static final String INDEX = "listings";
  private static final Path PYTHON = Path.of("../.tools/python/bin/python").toAbsolutePath();

  /** Has its own {@code node_modules}, because another class reinstalls the shared one. */
  @TempDir static Path scriptDirectory;

  private static FeedReader feed;

  enum Language {
    JAVA,
    JAVASCRIPT,
    PYTHON
  }

  enum Operation {
    /** One document without an id. */
    INDEX,
    /** The same, reporting the status of its failure. */
    FAILING_INDEX,
    /** The same, with the caller's key {@code own}. */
    INDEX_WITH_KEY,
    /** The same, with that key among the default headers of the client. */
    INDEX_WITH_CLIENT_KEY,
    /** Four identical documents, in two requests of a bulk helper that retries status 429. */
    BULK
  }

  /** {@code failures} has the line {@code failed STATUS} for each item that a helper gave up. */
  private record Outcome(int eventCount, List<String> keys, List<String> failures) {}

  @BeforeAll
  static void createFeedAndInstallScripts() throws Exception {
    cluster.createIndex(INDEX, "{\"settings\": {\"number_of_replicas\": 0}}");
    feed = FeedReader.createPullConsumer(cluster, "audit", "{\"index\": \"" + INDEX + "\"}");
    for (String name :
        List.of(
            "src/test/javascript/package.json",
            "src/test/javascript/package-lock.json",
            "src/test/javascript/write.js",
            "src/test/python/write.py",
            "../client/javascript/cedarline-idempotency.mjs",
            "../client/python/cedarline_idempotency.py")) {
      Path file = Path.of(name);
      Files.copy(file, scriptDirectory.resolve(file.getFileName()));
    }
    new Npm(scriptDirectory, Map.of()).installDependencies();
  }

  @ParameterizedTest
  @EnumSource
  void aResentWriteIsOneEventWithADatedKey(Language language) throws Exception {
    long startMillis = System.currentTimeMillis();
    Outcome outcome = runClient(language, Operation.INDEX, true, LOSE_RESPONSE);

    assertThat(outcome.eventCount()).isEqualTo(1);
    UUID key = UUID.fromString(outcome.keys().getFirst());
    assertThat(outcome.keys()).containsExactly(key.toString(), key.toString());
    assertThat(key.version()).isEqualTo(7);
    assertThat(key.variant()).isEqualTo(2);
    assertThat(key.getMostSignificantBits() >>> 16)
        .isBetween(startMillis, System.currentTimeMillis());
    assertThat(runClient(language, Operation.INDEX, false, LOSE_RESPONSE).eventCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void theCallersKeyTakesPrecedence(Language language) throws Exception {
    assertThat(runClient(language, Operation.INDEX_WITH_KEY, true).keys()).containsExactly("own");
  }

  @ParameterizedTest
  @EnumSource
  void theKeyOfAClientTakesPrecedence(Language language) throws Exception {
    assertThat(runClient(language, Operation.INDEX_WITH_CLIENT_KEY, true).keys())
        .containsExactly("own");
  }

  @ParameterizedTest
  @EnumSource
  void identicalResentBulksAreOneEventPerItem(Language language) throws Exception {
    Fault[] faults = {LOSE_RESPONSE, NONE, LOSE_RESPONSE};
    assertThat(runClient(language, Operation.BULK, true, faults).eventCount()).isEqualTo(4);
    assertThat(runClient(language, Operation.BULK, false, faults).eventCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @EnumSource
  void theHelperRetriesItemsThatTheFirstAttemptRejected(Language language) throws Exception {
    Outcome outcome = runClient(language, Operation.BULK, true, LOSE_RESPONSE, NONE, REJECT_ITEMS);
    assertThat(outcome.eventCount()).isEqualTo(4);
    assertThat(outcome.failures()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void itemsThatAResendRejectedHaveAnUnknownOutcome(Language language) throws Exception {
    assertRejectedResendIsNotRetried(language, REJECT_ITEMS);
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "JAVASCRIPT"})
  void aRejectedResendOfOneWriteHasAnUnknownOutcome(Language language) throws Exception {
    Outcome outcome =
        runClient(language, Operation.FAILING_INDEX, true, LOSE_RESPONSE, REJECT_REQUEST);
    assertThat(outcome.eventCount()).isEqualTo(1);
    assertThat(outcome.failures()).containsExactly("failed 504");
  }

  /** Only Python's helper retries after status 429 for a whole request. */
  @Test
  void aRejectedResendHasAnUnknownOutcome() throws Exception {
    assertRejectedResendIsNotRetried(Language.PYTHON, REJECT_REQUEST);
  }

  @Test
  void itemsThatAnAutomaticRetryRejectedHaveAnUnknownOutcome() throws Exception {
    int earlierEventCount = feed.readAvailableEvents().size();
    try (LossyProxy proxy =
        new LossyProxy(
            cluster.getNode(0).getUrl(), List.of(Fault.REPLACE_RESPONSE, REJECT_ITEMS))) {
      assertThat(runJavaClient(proxy.getUrls(), Operation.BULK, true, true))
          .containsExactly("failed 504", "failed 504");
    }
    assertThat(feed.readAvailableEvents()).hasSize(earlierEventCount + 4);
  }

  private static void assertRejectedResendIsNotRetried(Language language, Fault rejection)
      throws Exception {
    Outcome outcome = runClient(language, Operation.BULK, true, LOSE_RESPONSE, rejection);
    assertThat(outcome.eventCount()).isEqualTo(4);
    assertThat(outcome.failures()).containsExactly("failed 504", "failed 504");
    assertThat(runClient(language, Operation.BULK, false, LOSE_RESPONSE, rejection).eventCount())
        .isEqualTo(6);
  }

  private static Outcome runClient(
      Language language, Operation operation, boolean usesHook, Fault... faults) throws Exception {
    int earlierEventCount = feed.readAvailableEvents().size();
    try (LossyProxy proxy = new LossyProxy(cluster.getNode(0).getUrl(), List.of(faults))) {
      URI url = proxy.getUrls().getFirst();
      List<String> failures =
          switch (language) {
            case JAVA -> runJavaClient(proxy.getUrls(), operation, usesHook, false);
            case JAVASCRIPT -> runScript("node", "write.js", url, operation, usesHook);
            case PYTHON -> {
              assumeTrue(
                  Files.exists(PYTHON), "bin/test installs the Python client with micromamba");
              yield runScript(PYTHON.toString(), "write.py", url, operation, usesHook);
            }
          };
      return new Outcome(
          feed.readAvailableEvents().size() - earlierEventCount, proxy.getKeys(), failures);
    }
  }

  private static List<String> runScript(
      String interpreter, String script, URI url, Operation operation, boolean usesHook)
      throws Exception {
    Path outputFile = scriptDirectory.resolve("output.txt");
    ProcessBuilder builder =
        new ProcessBuilder(
                interpreter,
                script,
                url.toString(),
                INDEX,
                operation.name(),
                String.valueOf(usesHook))
            .directory(scriptDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    try (CommandProcess process = new CommandProcess(builder.start(), outputFile)) {
      CommandProcess.Result result = process.awaitExit();
      assertThat(result.exitCode()).as("%s", result.output()).isZero();
      return result.output().lines().filter(line -> line.startsWith("failed ")).toList();
    }
  }

  private static List<String> runJavaClient(
      List<URI> urls, Operation operation, boolean usesHook, boolean hasAutomaticRetries)
      throws IOException {
    HttpHost[] hosts = urls.stream().map(HttpHost::create).toArray(HttpHost[]::new);
    Map<String, String> document = Map.of("title", "Lamp");
    FailureListener listener = new FailureListener(new CopyOnWriteArrayList<>());
    try (ApacheHttpClient5Transport transport =
        ApacheHttpClient5TransportBuilder.builder(hosts)
            .setMapper(new JacksonJsonpMapper())
            .setAutomaticRetriesDisabled(!hasAutomaticRetries)
            .setDefaultHeaders(
                operation == Operation.INDEX_WITH_CLIENT_KEY
                    ? new Header[] {new BasicHeader("idempotency-key", "own")}
                    : new Header[0])
            .build()) {
      OpenSearchClient client =
          new OpenSearchClient(
              usesHook ? new IdempotentTransport(transport) : transport,
              operation == Operation.INDEX_WITH_KEY
                  ? TransportOptions.builder().addHeader("idempotency-key", "own").build()
                  : null);
      if (operation == Operation.FAILING_INDEX) {
        OpenSearchException failure =
            catchThrowableOfType(
                OpenSearchException.class,
                () -> client.index(request -> request.index(INDEX).document(document)));
        return List.of("failed " + failure.status());
      }
      if (operation != Operation.BULK) {
        client.index(request -> request.index(INDEX).document(document));
        return List.of();
      }
      try (BulkIngester<Void> ingester =
          BulkIngester.of(
              builder ->
                  builder
                      .client(client)
                      .maxOperations(2)
                      .backoffPolicy(BackoffPolicy.constantBackoff(1L, 1))
                      .listener(listener))) {
        for (int i = 0; i < 4; i++) {
          ingester.add(item -> item.index(index -> index.index(INDEX).document(document)));
        }
      }
    }
    return listener.failures();
  }

  private record FailureListener(List<String> failures) implements BulkListener<Void> {
    @Override
    public void beforeBulk(long id, BulkRequest request, List<Void> contexts) {}

    @Override
    public void afterBulk(
        long id, BulkRequest request, List<Void> contexts, BulkResponse response) {
      response.items().stream()
          .filter(item -> item.error() != null)
          .forEach(item -> failures.add("failed " + item.status()));
    }

    @Override
    public void afterBulk(long id, BulkRequest request, List<Void> contexts, Throwable failure) {
      failures.add(failure.toString());
    }
  }
}
