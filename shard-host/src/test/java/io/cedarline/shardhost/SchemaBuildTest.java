package io.cedarline.shardhost;

import static io.cedarline.shardhost.Mutations.index;
import static io.cedarline.shardhost.Mutations.update;
import static io.cedarline.shardhost.ShardCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader builds schemas on a worker, because its event loop serves other indices too. */
class SchemaBuildTest {
  private static final Duration BUILD_DURATION = Duration.ofSeconds(1);
  private static final String INVALID_NEW_FIELD = "{'first':1,'mixed':[1,'text']}";

  private final ShardCluster cluster = new ShardCluster();

  private CompletableFuture<List<WriteOutcome>> startWithSlowWorker(
      WorkerPool pool, List<ClientMutation> writes) {
    cluster.nodes.awaitLeader(ROOT).getRuntime().setServiceTime(pool, BUILD_DURATION);
    return cluster.getLeader(ROOT).write(writes);
  }

  @Test
  void firstWriteUnderNewMappingsWaitsForTheWorker() {
    cluster.write(index("a", "1", "{'price':1}"));
    cluster.putMappings("{'properties':{'tag':{'type':'keyword'}}}");

    var write = startWithSlowWorker(WorkerPool.PREFETCH, List.of(index("a", "2", "{'tag':'red'}")));
    cluster.nodes.runFor(BUILD_DURATION.dividedBy(4));

    assertThat(write).isNotDone();
    assertThat(cluster.nodes.awaitResult(write).getFirst()).isInstanceOf(WriteOutcome.Saved.class);
  }

  @Test
  void otherWritesContinueWhileTheWorkerMapsNewFields() {
    cluster.write(index("a", "1", "{'price':1}"));

    var write =
        startWithSlowWorker(WorkerPool.MAPPING, List.of(index("b", "1", INVALID_NEW_FIELD)));

    assertThat(cluster.write(index("a", "2", "{'price':2}")))
        .isInstanceOf(WriteOutcome.Saved.class);
    assertThat(write).isNotDone();
    assertThat(cluster.nodes.awaitResult(write).getFirst()).isInstanceOf(WriteOutcome.Failed.class);
    assertThat(cluster.getDefinition(1).mappingsJson()).doesNotContain("first");
  }

  @Test
  void updateOfADocumentThatFailedAddsNoField() {
    List<WriteOutcome> outcomes =
        cluster.writeAll(
            ROOT,
            List.of(
                index("a", "1", INVALID_NEW_FIELD),
                update("a", "2", "{'mixed':2,'unwritten':1}"),
                index("a", "3", "{'written':1}")));

    assertThat(outcomes.subList(0, 2)).allMatch(WriteOutcome.Failed.class::isInstance);
    assertThat(outcomes.getLast()).isInstanceOf(WriteOutcome.Saved.class);
    assertThat(cluster.getDefinition(1).mappingsJson())
        .contains("\"written\"")
        .doesNotContain("unwritten", "first", "mixed");
  }

  @Test
  void manyInvalidUpdatesOfOneDocumentNeedFewRounds() {
    cluster.write(index("a", "first", "{'price':1}"));
    var write =
        startWithSlowWorker(
            WorkerPool.MAPPING,
            IntStream.range(0, 100)
                .mapToObj(i -> update("a", "k" + i, "{'mixed%d':[1,'text']}".formatted(i)))
                .toList());

    cluster.nodes.runFor(BUILD_DURATION.multipliedBy(6));

    assertThat(write).isDone();
    assertThat(write.resultNow()).hasSize(100).allMatch(WriteOutcome.Failed.class::isInstance);
  }
}
