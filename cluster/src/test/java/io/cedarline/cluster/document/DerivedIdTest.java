package io.cedarline.cluster.document;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static io.cedarline.cluster.simulation.TestDocuments.write;
import static io.cedarline.cluster.simulation.TestDocuments.writeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.index.AliasAction;
import io.cedarline.cluster.metadata.RaiseFeatureLevel;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.simulation.TestSearches;
import io.cedarline.common.runtime.LevelRange;
import io.cedarline.shard.mutation.IdempotencyKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write with its own key and no id has one outcome in every form, also across a level's raise.
 */
class DerivedIdTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(1, SimulatedCluster.Options.createDefault(3));

  @BeforeEach
  void upgradeWithoutRaise() {
    for (int i = 0; i < 3; i++) {
      restartNode(cluster.addNode(null), new LevelRange(1, 1));
    }
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    for (SimulatedNode node : cluster.getNodes()) {
      restartNode(node, LevelRange.SUPPORTED);
      cluster.awaitAllNodes();
      cluster.awaitStatus(HealthStatus.GREEN);
    }
    cluster.createIndex("first", 4);
    switchAlias("first");
  }

  private static void restartNode(SimulatedNode node, LevelRange levels) {
    node.kill();
    node.setSupportedLevels(levels);
    node.start();
  }

  private void switchAlias(String index) {
    List<AliasAction> actions = new ArrayList<>();
    for (String name : cluster.getState().indices().keySet()) {
      actions.add(new AliasAction(AliasAction.Type.ADD, name, "live", name.equals(index), false));
    }
    cluster.await(cluster.getProcess(0).getIndices().updateAliases(actions, TIMEOUT));
  }

  private CompletableFuture<?> startRaise() {
    return cluster.getProcess(0).getMetadata().submit(new RaiseFeatureLevel(2), TIMEOUT);
  }

  private static WriteItem createItem(String key) {
    return createIndexItem("live", null, "{}", key);
  }

  private List<WriteResult> awaitBulk(WriteItem... items) {
    return cluster.await(writeBulk(cluster.getProcess(1), List.of(items), null));
  }

  @Test
  void keyHasOneOutcomeAsASingleWriteAndAsRepeatedBulkItems() {
    cluster.await(startRaise());
    WriteResult original = cluster.await(write(cluster.getProcess(0), createItem("a")));

    List<WriteResult> results =
        awaitBulk(
            createItem("a"),
            createItem("b"),
            createItem("b"),
            createIndexItem("live", null, "{ }", "b"));

    assertThat(results).map(TestDocuments::getStatus).containsExactly(200, 200, 200, 422);
    assertThat(results.get(0)).isEqualTo(original);
    assertThat(results.get(2)).isEqualTo(results.get(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesFindTheOutcomesOfLevelOne(boolean switchesAlias) {
    WriteItem[] items = {
      createItem("a"), createItem("b"), createItem("b"), createIndexItem("live", null, "{ }", "b")
    };
    List<WriteResult> originals = awaitBulk(items);
    assertThat(originals).map(WriteResult::documentId).doesNotHaveDuplicates();
    WriteResult single = cluster.await(write(cluster.getProcess(0), createItem("c")));
    cluster.await(startRaise());
    if (switchesAlias) {
      cluster.createIndex("second", 2);
      switchAlias("second");
    }

    assertThat(awaitBulk(items)).isEqualTo(originals);
    assertThat(awaitBulk(items[0], items[0])).containsOnly(originals.getFirst());
    assertThat(cluster.await(write(cluster.getProcess(2), items[0])))
        .isEqualTo(originals.getFirst());
    assertThat(awaitBulk(createItem("c"))).containsExactly(single);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void attemptsThatRaceWithTheRaiseAgreeOnOneResult(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, List<CompletableFuture<List<WriteResult>>>> attemptsByKey = new LinkedHashMap<>();
    // Lost requests make some attempts from before the raise arrive after it.
    cluster
        .getNetwork()
        .setDropFilter(
            packet -> packet.rpcName().equals("document.write") && random.nextInt(3) == 0);
    for (int step = 0; step < 600; step++) {
      String key = "key-" + (step / 3 + random.nextInt(20));
      attemptsByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(writeBulk(cluster.getProcess(random.nextInt(3)), List.of(createItem(key)), null));
      if (step == 200) {
        startRaise();
      }
      cluster.runFor(Duration.ofNanos(random.nextInt(300_000)));
    }
    cluster.getNetwork().heal();

    assertThat(cluster.getState().featureLevel()).isEqualTo(2);
    attemptsByKey.forEach(
        (key, attempts) ->
            assertThat(
                    attempts.stream().map(attempt -> cluster.await(attempt).getFirst()).distinct())
                .as(key)
                .map(TestDocuments::getStatus)
                .containsExactly(200));
  }

  @Test
  void lookupsEndAfterTwiceTheRetention() {
    cluster.createIndex(
        "second", "{\"settings\": {\"number_of_shards\": 1, \"idempotency.retention\": \"10m\"}}");
    cluster.await(cluster.getProcess(0).getIndices().deleteIndices("first", false, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(1));
    switchAlias("second");
    long nowMillis = cluster.getNode(0).getRuntime().getClock().getEpochMillis();
    WriteItem dated =
        createItem(IdempotencyKey.generate(nowMillis, new SplittableRandom(1)).text());
    List<WriteResult> originals = awaitBulk(dated, createItem("undated"));
    cluster.await(startRaise());

    cluster.runFor(Duration.ofMinutes(9));
    assertThat(awaitBulk(dated, createItem("undated"))).isEqualTo(originals);
    cluster.runFor(Duration.ofMinutes(12));
    assertThat(cluster.getState().indices().get("second").legacyIds()).isNull();

    assertThat(awaitBulk(dated)).map(TestDocuments::getStatus).containsExactly(422);
  }

  @Test
  void retryRefreshesTheShardOfItsOutcomeFromLevelOne() {
    cluster.await(
        cluster
            .getProcess(0)
            .getIndices()
            .updateSettings(
                "first", SimulatedCluster.parseJson("{\"refresh_interval\": -1}"), TIMEOUT));
    cluster.runFor(Duration.ofSeconds(5));
    WriteItem[] items = {createItem("a"), createItem("b"), createItem("c"), createItem("d")};
    List<WriteResult> originals = awaitBulk(items);
    cluster.await(startRaise());

    for (int i = 0; i < items.length; i++) {
      cluster.await(
          cluster
              .getProcess(0)
              .getDocuments()
              .write(
                  items[i], RefreshPolicy.IMMEDIATE, TIMEOUT, TestDocuments.NO_CREDENTIAL_CHECK));
      String query = "{\"ids\": {\"values\": [\"" + originals.get(i).documentId() + "\"]}}";
      assertThat(cluster.await(TestSearches.countMatches(cluster.getProcess(0), "first", query)))
          .isEqualTo(1);
    }
  }
}
