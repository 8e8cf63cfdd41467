package io.cedarline.acceptance.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.PortBlock;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ConnectionSettings;
import io.cedarline.client.http.Credentials;
import io.cedarline.client.http.RetryPolicy;
import io.cedarline.launcher.TemporaryRuntimeDirectory;
import io.cedarline.launcher.security.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Delivery from a secured node to a sink whose certificate has another authority. */
class SinkAuthorityIT {
  /** Only its queue is used. */
  @RegisterExtension static final TestCluster sinkCluster = new TestCluster(1).enableSecurity();

  private static final RetryPolicy RETRY_POLICY = RetryPolicy.withTimeout(Duration.ofMinutes(2));

  @TempDir private Path directory;

  @Test
  void deliversOnlyWithTheSinkAuthority() throws Exception {
    Path secrets = createSecrets();
    String consumer = formatConsumer("audit");
    try (PortBlock ports = PortBlock.reserve()) {
      int port = ports.getBasePort();
      ApiClient client = connect(port, secrets);
      try (CommandProcess _ = startNode(port, secrets, List.of())) {
        send(client, "POST", "/_cluster/bootstrap", "{}");
        send(client, "PUT", "/listings", null);
        send(client, "PUT", "/_feed/audit", consumer);
        // A repetition must equal the stored, encrypted configuration.
        send(client, "PUT", "/_feed/audit", consumer);
        send(client, "PUT", "/listings/_doc/L1", "{}");
        Polling.waitUntil(
            "the node refuses the certificate of the sink",
            () ->
                client
                    .get("/_feed/audit")
                    .requireSuccess()
                    .path("last_error")
                    .asText()
                    .contains("SSLHandshakeException"));
      }
      assertThat(directory.resolve("data/metadata/cluster-state"))
          .content(ISO_8859_1)
          .contains(sinkCluster.getQueue().getUrl().toString())
          .doesNotContain(sinkCluster.getAccess().queueApiKey());
      String trustOption = "--sink-ca-certificate=" + sinkCluster.getSecrets().getAuthorityFile();
      try (CommandProcess _ = startNode(port, secrets, List.of(trustOption))) {
        assertThat(FeedReader.ofTopic(sinkCluster, "audit").awaitEvents(1))
            .extracting(event -> event.get("id").asText())
            .containsExactly("L1");
      }
    }
  }

  @Test
  void encryptsTheCredentialsThatWereStoredAsPlainText() throws Exception {
    Path secrets = createSecrets();
    Path stateFile = directory.resolve("data/metadata/cluster-state");
    String apiKey = sinkCluster.getAccess().queueApiKey();
    List<String> trustOption =
        List.of("--sink-ca-certificate=" + sinkCluster.getSecrets().getAuthorityFile());
    try (PortBlock ports = PortBlock.reserve()) {
      int port = ports.getBasePort();
      try (CommandProcess _ = startNode(port, null, List.of())) {
        ApiClient client =
            new ApiClient(
                List.of(URI.create("http://127.0.0.1:" + port)), ConnectionSettings.DEFAULT);
        send(client, "POST", "/_cluster/bootstrap", "{}");
        send(client, "PUT", "/listings", null);
        send(client, "PUT", "/_feed/plain", formatConsumer("plain"));
      }
      assertThat(stateFile).content(ISO_8859_1).contains(apiKey);

      try (CommandProcess _ = startNode(port, secrets, trustOption)) {
        Polling.waitUntil(
            "the key is encrypted",
            () -> !Files.readString(stateFile, ISO_8859_1).contains(apiKey));
        ApiClient client = connect(port, secrets);
        send(client, "PUT", "/_feed/plain", formatConsumer("plain"));
        send(client, "PUT", "/listings/_doc/L1", "{}");
        assertThat(FeedReader.ofTopic(sinkCluster, "plain").awaitEvents(1)).hasSize(1);
      }
    }
  }

  private Path createSecrets() throws Exception {
    Path secrets = directory.resolve("secrets");
    CommandProcess.Result certificates =
        CommandProcess.runToExit(
            directory, List.of("certificates", "--output=" + secrets, "--node=n0=127.0.0.1"));
    assertThat(certificates.exitCode()).as(certificates.output()).isZero();
    return secrets;
  }

  private static String formatConsumer(String topic) {
    return "{\"index\":\"listings\",\"sink\":{\"type\":\"queue\",\"url\":\"%s\",\"topic\":\"%s\",\"api_key\":\"%s\"}}"
        .formatted(sinkCluster.getQueue().getUrl(), topic, sinkCluster.getAccess().queueApiKey());
  }

  private CommandProcess startNode(int port, @Nullable Path secrets, List<String> options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("node", "start"));
    arguments.add("--data=" + directory.resolve("data"));
    arguments.add("--runtime-directory=" + TemporaryRuntimeDirectory.createPath());
    arguments.add("--port=" + port);
    arguments.add("--transport-port=" + (port + 1));
    if (secrets != null) {
      arguments.add("--security=" + secrets.resolve("nodes/n0"));
    }
    arguments.addAll(options);
    return CommandProcess.start(directory, arguments);
  }

  private static ApiClient connect(int port, Path secrets) throws IOException {
    return new ApiClient(
        List.of(URI.create("https://127.0.0.1:" + port)),
        ConnectionSettings.DEFAULT
            .withTrustedCertificates(secrets.resolve("ca.crt"))
            .withCredentials(
                Credentials.ofApiKey(SecretFiles.readApiKey(secrets.resolve("admin.apikey")))));
  }

  private static void send(ApiClient client, String method, String path, @Nullable String body)
      throws IOException {
    client.sendWithRetries(method, path, body, RETRY_POLICY).checkSuccess();
  }
}
