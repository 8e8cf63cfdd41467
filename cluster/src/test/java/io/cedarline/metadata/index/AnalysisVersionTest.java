package io.cedarline.metadata.index;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.runtime.LevelRange;
import io.cedarline.metadata.group.RaiseFeatureLevel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnalysisVersionTest {
  private static final String VERSION_2 = "{\"settings\": {\"analysis_version\": 2}}";
  private static final String VERSION_3 = "{\"settings\": {\"analysis_version\": 3}}";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, SimulatedCluster.Options.createDefault(1));

  private int rollOverIndex(String body) {
    String taskId =
        cluster
            .await(cluster.getProcess(0).getTasks().startRollover("old", parseJson(body), TIMEOUT))
            .id();
    cluster.await(cluster.getProcess(0).getTasks().awaitTask(taskId, TIMEOUT));
    return cluster.getState().indices().get("old").parseSettings().getAnalysisVersion();
  }

  @Test
  void onlyANewIndexOrAnExplicitRolloverAtLevel3GetsVersion2() {
    SimulatedNode node = cluster.addNode(null);
    node.kill();
    node.setSupportedLevels(new LevelRange(2, 2));
    node.start();
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    assertThat(cluster.createIndex("old", "{}").definition().settingsJson())
        .doesNotContain("analysis_version");
    assertThatThrownBy(() -> cluster.createIndex("new", VERSION_2))
        .hasMessageContaining("feature level 3");
    assertThatThrownBy(() -> rollOverIndex(VERSION_2)).hasMessageContaining("feature level 3");

    node.kill();
    node.setSupportedLevels(LevelRange.SUPPORTED);
    node.start();
    cluster.awaitAllNodes();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.await(cluster.getProcess(0).getMetadata().submit(new RaiseFeatureLevel(3), TIMEOUT));

    assertThat(cluster.createIndex("new", "{}").parseSettings().getAnalysisVersion()).isEqualTo(2);
    assertThat(rollOverIndex("{}")).isEqualTo(1);
    assertThat(rollOverIndex(VERSION_2)).isEqualTo(2);
    assertThatThrownBy(() -> cluster.createIndex("newer", VERSION_3))
        .hasMessageContaining("feature level 4");
    assertThatThrownBy(() -> rollOverIndex(VERSION_3)).hasMessageContaining("feature level 4");

    cluster.await(cluster.getProcess(0).getMetadata().submit(new RaiseFeatureLevel(4), TIMEOUT));

    assertThat(cluster.createIndex("newer", "{}").parseSettings().getAnalysisVersion())
        .isEqualTo(3);
    assertThat(rollOverIndex(VERSION_3)).isEqualTo(3);
  }
}
