package io.cedarline.shard;

import static io.cedarline.shard.Mutations.describe;
import static io.cedarline.shard.Mutations.index;
import static io.cedarline.shard.ShardCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.shard.mutation.ClientMutation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An unexpected exception fails its request, and stops no node. A null field stands for a defect.
 */
class DefectConfinementTest {
  private final ShardCluster cluster = new ShardCluster();
  private final ShardReplica leader = cluster.getLeader(ROOT);
  private final List<Throwable> defects = new ArrayList<>();

  @BeforeEach
  void recordDefects() {
    cluster
        .nodes
        .getNodes()
        .forEach(node -> node.getRuntime().setDefectHandler((_, cause) -> defects.add(cause)));
  }

  private void assertShardContinuesAt(int expectedSequence) {
    assertThat(describe(cluster.write(index("later", "k", "{}"))))
        .isEqualTo("CREATE v1 #" + expectedSequence);
    assertThat(cluster.getLeader(ROOT)).isSameAs(leader);
    assertThat(cluster.readEvents(ROOT, 0)).hasSize(expectedSequence + 1);
    assertThat(defects).singleElement().isInstanceOf(NullPointerException.class);
  }

  @Test
  void defectInAnEvaluationRefusesOnlyTheUnloggedItemsOfItsRequest() {
    List<ClientMutation> mutations = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      mutations.add(index("d" + i, "k", "{}"));
    }
    ClientMutation valid = index("defective", "k", "{}");
    mutations.add(valid.withResolution(null));

    List<String> outcomes =
        cluster.writeAll(ROOT, mutations).stream().map(Mutations::describe).toList();

    int savedCount = outcomes.indexOf("refused 500 internal_server_error");
    assertThat(outcomes.subList(0, savedCount))
        .isNotEmpty()
        .allMatch(outcome -> outcome.startsWith("CREATE"));
    assertThat(outcomes.subList(savedCount, outcomes.size()))
        .containsOnly("refused 500 internal_server_error");
    assertShardContinuesAt(savedCount);
  }
}
