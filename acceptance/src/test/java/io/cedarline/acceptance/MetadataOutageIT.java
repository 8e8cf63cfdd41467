package io.cedarline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.launcher.ManagedProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Only the node of {@code listings} runs, so {@code archive} and the metadata have no majority. */
class MetadataOutageIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @TempDir static Path directory;
  private static String urlOption = "";

  @BeforeAll
  static void stopMajority() throws Exception {
    cluster.createIndex("archive", "{\"aliases\":{\"searchable\":{}}}");
    cluster.createIndex(
        "listings",
        "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0},"
            + "\"mappings\":{\"properties\":{\"sku\":{\"type\":\"keyword\"}}},"
            + "\"aliases\":{\"current\":{},\"searchable\":{}}}");
    ManagedProcess survivor = cluster.awaitLeader("listings", 0);
    urlOption = "--url=" + survivor.getUrl();
    for (ManagedProcess node : cluster.getNodes()) {
      if (!node.equals(survivor)) {
        node.kill();
      }
    }
    // The node's metadata lease must have ended.
    Thread.sleep(3000);
    assertThat(survivor.getClient().get("/_alias").status()).isEqualTo(503);
  }

  private static void assertSucceeds(String... arguments) throws Exception {
    CommandProcess.Result result = CommandProcess.runToExit(directory, List.of(arguments));
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  @Test
  void loadsIntoAnAlias() throws Exception {
    Path file = Files.writeString(directory.resolve("rows.ndjson"), "{\"sku\":\"L1\"}\n");

    assertSucceeds(
        "load",
        file.toString(),
        "--index=current",
        "--id-field=sku",
        "--allow-unrecorded",
        urlOption);

    assertThat(cluster.getClient().get("/listings/_doc/L1").status()).isEqualTo(200);
  }

  @Test
  void backupListsTheUnavailableMemberOfAnAlias() throws Exception {
    Path backup = directory.resolve("backup");

    assertSucceeds("backup", backup.toString(), "--index=listings", urlOption);

    assertThat(Files.readString(backup.resolve("aliases.json"))).contains("\"archive\"");
  }
}
