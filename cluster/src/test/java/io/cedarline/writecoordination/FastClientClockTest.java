package io.cedarline.writecoordination;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static io.cedarline.cluster.simulation.TestDocuments.getStatus;
import static io.cedarline.cluster.simulation.TestDocuments.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.metadata.fence.FenceCommands.OverrideFence;
import io.cedarline.metadata.index.AliasAction;
import io.cedarline.metadata.index.DeleteIndices;
import io.cedarline.shard.mutation.IdempotencyKey;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A saved key that is dated after the deletion of its index is not applied again. */
class FastClientClockTest {
  private static final String DEFINITION =
      "{\"settings\": {\"number_of_shards\": 4}, \"aliases\": {\"live\": {}}}";
  private static final Duration CLOCK_OFFSET = Duration.ofSeconds(30);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final ClusterNode node = cluster.getProcess(0);
  private final SplittableRandom random = new SplittableRandom(1);

  private WriteItem createItem(String name, Duration clockOffset) {
    long nowMillis = cluster.getNode(0).getRuntime().getClock().getEpochMillis();
    return createIndexItem(
        name,
        "a",
        "{}",
        IdempotencyKey.generate(nowMillis + clockOffset.toMillis(), random).text());
  }

  private int sendWrite(WriteItem item) {
    return getStatus(cluster.await(write(node, item)));
  }

  private void deleteIndex() {
    cluster.await(node.getIndices().deleteIndices("listings", false, TIMEOUT));
  }

  private CompletableFuture<Boolean> deleteIndexAfterCheck() {
    return node.getIndices().deleteIndicesAfterKeyCheck("listings", false, TIMEOUT);
  }

  private CompletableFuture<Boolean> startSwitch() {
    List<AliasAction> actions =
        List.of(
            new AliasAction(AliasAction.Type.REMOVE, "listings", "live", null, false),
            new AliasAction(AliasAction.Type.ADD, "next", "live", null, false));
    return node.getIndices().updateAliases(actions, TIMEOUT);
  }

  private void dropBoundRequests() {
    cluster
        .getNetwork()
        .setDropFilter(packet -> packet.rpcName().equals("fence.read_key_time_bound"));
  }

  private void overrideFence() {
    cluster.runFor(Duration.ofSeconds(3));
    cluster.await(node.getMetadata().submit(new OverrideFence("listings"), TIMEOUT));
  }

  @ParameterizedTest
  @CsvSource({"listings, false", "live, false", "live, true"})
  void deletionWaitsForAKeyThatIsOverAMinuteAhead(String name, boolean switchesAlias) {
    cluster.createIndex("listings", DEFINITION);
    WriteItem item = createItem(name, Duration.ofSeconds(90));
    assertThat(sendWrite(item)).isEqualTo(200);
    if (switchesAlias) {
      cluster.createIndex("next", 1);
      cluster.await(startSwitch());
    }

    assertThatThrownBy(() -> cluster.await(deleteIndexAfterCheck()))
        .hasMessageContainingAll("over a minute ahead", "discard_idempotency_keys=true");

    cluster.runFor(Duration.ofSeconds(40));
    cluster.await(deleteIndexAfterCheck());
    cluster.createIndex("listings", switchesAlias ? "{}" : DEFINITION);
    assertThat(sendWrite(item)).isEqualTo(422);
  }

  @Test
  void keyThatTheCheckMissesIsRefusedUntilADeletionDiscardsIt() {
    cluster.createIndex("listings", DEFINITION);
    WriteItem item = createItem("listings", Duration.ofDays(1));
    assertThat(sendWrite(item)).isEqualTo(200);
    cluster.await(node.getMetadata().submit(new DeleteIndices("listings", false), TIMEOUT));
    cluster.awaitState(state -> state.pendingFences().isEmpty());
    cluster.createIndex("listings", DEFINITION);

    assertThat(sendWrite(item)).isEqualTo(422);

    deleteIndex();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(sendWrite(createItem("listings", Duration.ZERO))).isEqualTo(200);
  }

  @Test
  void retryIsRefusedAfterTheFenceOfTheDeletionIsOverridden() {
    cluster.createIndex("listings", DEFINITION);
    WriteItem item = createItem("listings", CLOCK_OFFSET);
    assertThat(sendWrite(item)).isEqualTo(200);
    dropBoundRequests();
    node.getIndices().deleteIndices("listings", false, TIMEOUT);
    overrideFence();
    cluster.createIndex("listings", DEFINITION);

    assertThat(sendWrite(item)).isEqualTo(422);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerIndexWithoutABoundIsAskedAtItsDeletion(boolean answers) {
    cluster.createIndex("listings", DEFINITION);
    cluster.createIndex("next", 1);
    WriteItem item = createItem("live", CLOCK_OFFSET);
    assertThat(sendWrite(item)).isEqualTo(200);
    dropBoundRequests();
    startSwitch();
    overrideFence();
    if (answers) {
      cluster.getNetwork().heal();
    }

    deleteIndexAfterCheck();
    cluster.awaitState(state -> !state.containsName("listings"));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(sendWrite(item)).isEqualTo(422);
    assertThat(sendWrite(createItem("live", CLOCK_OFFSET))).isEqualTo(answers ? 200 : 422);
  }

  @ParameterizedTest
  @ValueSource(strings = {"listings", "live"})
  void retryIsRefusedAfterTheWriteIndexIsCreatedAgain(String name) {
    cluster.createIndex("listings", DEFINITION);
    WriteItem item = createItem(name, CLOCK_OFFSET);
    assertThat(sendWrite(item)).isEqualTo(200);
    deleteIndex();
    cluster.createIndex("listings", DEFINITION);

    assertThat(sendWrite(item)).isEqualTo(422);
    assertThat(sendWrite(createItem(name, CLOCK_OFFSET))).isEqualTo(200);
  }

  @Test
  void retryIsRefusedAfterAFormerIndexIsDeleted() {
    cluster.createIndex("listings", DEFINITION);
    cluster.createIndex("next", 1);
    WriteItem item = createItem("live", CLOCK_OFFSET);
    assertThat(sendWrite(item)).isEqualTo(200);
    cluster.await(startSwitch());
    deleteIndex();

    assertThat(sendWrite(item)).isEqualTo(422);
  }

  @Test
  void keyFromAWrongClockBlocksTheNameForOneMinuteAtMost() {
    cluster.createIndex("listings", DEFINITION);
    assertThat(sendWrite(createItem("listings", Duration.ofDays(365)))).isEqualTo(200);
    deleteIndex();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(sendWrite(createItem("listings", Duration.ZERO))).isEqualTo(200);
  }
}
