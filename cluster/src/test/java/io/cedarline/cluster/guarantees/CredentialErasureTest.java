package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.feed.SinkConfig;
import io.cedarline.shard.event.Origin;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A secured node erases a plain credential that was in no state that its eraser sampled. */
class CredentialErasureTest {
  private static final String SECRET = "Bearer cdl_plain_secret";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final GuaranteeFixture fixture = new GuaranteeFixture(cluster, "{}");
  private final SimulatedNode node = cluster.getNode(2);

  private void restartNode(boolean isSecured) {
    node.kill();
    node.start();
    node.getProcess().startCredentialErasure(Path.of("/"), isSecured);
  }

  private void storeAndDeleteCredential() {
    fixture.createConsumer("pricing", Origin.CLIENT);
    SinkConfig sink = new SinkConfig("https://127.0.0.1", "pricing", SECRET);
    cluster.await(fixture.getProcess().getFeed().setSink("pricing", sink, TIMEOUT));
    cluster.await(fixture.getProcess().getFeed().deleteConsumer("pricing", TIMEOUT));
  }

  private List<Path> listFilesWithSecret() {
    return node.getDisk().listAllFiles().stream().filter(this::containsSecret).toList();
  }

  private boolean containsSecret(Path path) {
    try (DiskFile file = node.getDisk().open(path)) {
      return new String(file.read(0, (int) file.getSize()), ISO_8859_1).contains(SECRET);
    }
  }

  @Test
  void nodeErasesACredentialThatItReceivesWhileCatchingUp() {
    node.kill();
    storeAndDeleteCredential();

    restartNode(true);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(node.getProcess().getMetadata().getState().version())
        .isEqualTo(cluster.getState().version());
    assertThat(listFilesWithSecret()).isEmpty();
  }

  @Test
  void nodeErasesACredentialThatWasDeletedBeforeItWasSecured() {
    restartNode(false);
    cluster.awaitAllNodes();
    storeAndDeleteCredential();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(listFilesWithSecret()).isNotEmpty();

    restartNode(true);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(listFilesWithSecret()).isEmpty();
  }
}
