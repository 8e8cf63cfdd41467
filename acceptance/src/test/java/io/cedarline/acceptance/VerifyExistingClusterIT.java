package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code cedarline verify --url} passes on a correct cluster, and fails on a foreign event. */
class VerifyExistingClusterIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @TempDir Path outputDirectory;

  private final StringWriter output = new StringWriter();

  @Test
  void deletesItsResourcesOnlyIfItPasses() throws Exception {
    assertThat(runVerify()).as("%s", output).isZero();
    assertThat(listConsumers()).isEmpty();

    FutureTask<Integer> exitCode = new FutureTask<>(this::runVerify);
    Thread.ofPlatform().start(exitCode);
    Polling.waitUntil("verify has created its consumers", () -> listConsumers().size() == 4);
    String index = listConsumers().get(0).get("index").asText();
    cluster.getClient().send("PUT", "/" + index + "/_doc/500", "{\"write\": -5}").requireSuccess();

    assertThat(exitCode.get()).as("%s", output).isOne();
    assertThat(output.toString()).contains("EXACTLY_ONCE: document 500", "FAILED");
    assertThat(outputDirectory.resolve(index).resolve("violation-001.txt")).isNotEmptyFile();
    assertThat(listConsumers()).hasSize(4);
  }

  private static JsonNode listConsumers() throws IOException {
    return cluster.getClient().get("/_feed").requireSuccess().get("consumers");
  }

  private int runVerify() {
    String nodeUrls =
        cluster.getNodes().stream()
            .map(node -> node.getUrl().toString())
            .collect(Collectors.joining(","));
    PrintWriter writer = new PrintWriter(output);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            "verify",
            "--url=" + nodeUrls,
            "--queue-url=" + cluster.getQueue().getUrl(),
            "--output=" + outputDirectory,
            "--duration=10s",
            "--documents=1000",
            "--clients=1",
            "--rate=500",
            "--max-shards=4");
  }
}
