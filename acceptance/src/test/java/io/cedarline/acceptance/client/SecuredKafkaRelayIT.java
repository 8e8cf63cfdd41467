package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;

import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka relay on a cluster with TLS and roles. */
class SecuredKafkaRelayIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3).enableSecurity();
  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @TempDir Path directory;

  private String[] createRelayOptions(String permittedConsumer) throws IOException {
    String definition = "{\"roles\":[\"feed\"],\"consumers\":[\"" + permittedConsumer + "\"]}";
    String apiKey =
        cluster
            .getClient()
            .send("PUT", "/_security/api_keys/" + permittedConsumer, definition)
            .requireSuccess()
            .get("api_key")
            .asText();
    return new String[] {
      "--partitions=2",
      "--ca-certificate=" + cluster.getSecrets().getAuthorityFile(),
      "--api-key-file=" + Files.writeString(directory.resolve(permittedConsumer), apiKey)
    };
  }

  @Test
  void relaysOnlyWithTheKeyOfItsConsumer() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "listings");
        EditLoad load = new EditLoad(fixture.getClient(), "listings")) {
      awaitSession(fixture.startRelay(createRelayOptions("listings")), 1);
      // The refused relay must not fence the first one, which has to deliver the later edits.
      assertExit(fixture.startRelay(createRelayOptions("other")), 1, "403");
      load.awaitMoreEdits(100);
      fixture.checkTopic(load.stopAndGetEdits());
    }
  }
}
