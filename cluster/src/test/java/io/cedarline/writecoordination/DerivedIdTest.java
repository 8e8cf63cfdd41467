package io.cedarline.writecoordination;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static io.cedarline.cluster.simulation.TestDocuments.write;
import static io.cedarline.cluster.simulation.TestDocuments.writeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.simulation.TestSearches;
import io.cedarline.metadata.group.ControllerCommand;
import io.cedarline.metadata.index.AliasAction;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.ClusterStateBuilder;
import io.cedarline.metadata.state.IndexMetadata.LegacyIds;
import io.cedarline.metadata.state.WriteHistory;
import io.cedarline.shard.mutation.IdempotencyKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write with its own key and no id has one outcome in every form, also in data of level 1. */
class DerivedIdTest {
  /** Marks all indices as the migration of a stored state of level 1 does. */
  public record MarkMigrated() implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      ClusterStateBuilder builder = state.toBuilder();
      state
          .indices()
          .values()
          .forEach(index -> builder.putIndex(index.withLegacyIds(LegacyIds.MIGRATED)));
      return builder.build();
    }
  }

  /** Leaves the state of release 0.1.0, which recorded no switch of an alias. */
  public record ForgetSwitches() implements ControllerCommand {
    @Override
    public ClusterState apply(ClusterState state, long epochMillis) {
      return state.toBuilder().putWriteHistory("live", WriteHistory.EMPTY).build();
    }
  }

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void createIndex() {
    cluster
        .getNodes()
        .forEach(node -> node.getProcess().getMetadata().registerCommand(MarkMigrated.class));
    cluster.createIndex("first", 4);
    switchAlias("first");
  }

  private void switchAlias(String index) {
    List<AliasAction> actions = new ArrayList<>();
    for (String name : cluster.getState().indices().keySet()) {
      actions.add(new AliasAction(AliasAction.Type.ADD, name, "live", name.equals(index), false));
    }
    cluster.await(cluster.getProcess(0).getIndices().updateAliases(actions, TIMEOUT));
  }

  private void migrateIndices() {
    cluster.await(cluster.getProcess(0).getMetadata().submit(new MarkMigrated(), TIMEOUT));
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Level 1 derived the id of a bulk item from its own key as a header key still does. */
  private List<WriteResult> writeWithLegacyIds(String key, String... sources) {
    List<WriteItem> items =
        Stream.of(sources).map(source -> createIndexItem("live", null, source, null)).toList();
    return cluster.await(writeBulk(cluster.getProcess(1), items, key));
  }

  private String createDatedKey() {
    long nowMillis = cluster.getNode(0).getRuntime().getClock().getEpochMillis();
    return IdempotencyKey.generate(nowMillis, random).text();
  }

  private static WriteItem createItem(String key) {
    return createIndexItem("live", null, "{}", key);
  }

  private List<WriteResult> awaitBulk(WriteItem... items) {
    return cluster.await(writeBulk(cluster.getProcess(1), List.of(items), null));
  }

  @Test
  void keyHasOneOutcomeAsASingleWriteAndAsRepeatedBulkItems() {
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
    List<WriteResult> originals = new ArrayList<>(writeWithLegacyIds("a", "{}"));
    originals.addAll(writeWithLegacyIds("b", "{}", "{}", "{ }"));
    assertThat(originals).map(WriteResult::documentId).doesNotHaveDuplicates();
    WriteResult single = cluster.await(write(cluster.getProcess(0), createItem("c")));
    migrateIndices();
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

  @Test
  void keysFromBeforeTheUpgradeAreRefusedWhereTheirOutcomesCanBeMissed() {
    String key = createDatedKey();
    List<WriteResult> originals = writeWithLegacyIds(key, "{}");
    migrateIndices();

    assertThat(awaitBulk(createItem(key))).isEqualTo(originals);
    assertThat(
            awaitBulk(
                createIndexItem("first", null, "{ }", key),
                createIndexItem("live", "a", "{}", key),
                createIndexItem("first", "b", "{}", key),
                createItem(createDatedKey())))
        .map(TestDocuments::getStatus)
        .containsExactly(422, 422, 200, 200);
  }

  @Test
  void undatedKeyIsRefusedIfAnUnlistedIndexOfLevelOneHasItsOutcome() {
    cluster
        .getNodes()
        .forEach(node -> node.getProcess().getMetadata().registerCommand(ForgetSwitches.class));
    WriteItem retried = createIndexItem("live", "a", "{}", "key");
    awaitBulk(
        retried,
        createIndexItem("live", "b", "{}", "key"),
        createIndexItem("first", "c", "{}", "key"));
    cluster.createIndex("second", 2);
    switchAlias("second");
    cluster.await(cluster.getProcess(0).getMetadata().submit(new ForgetSwitches(), TIMEOUT));
    migrateIndices();

    assertThat(
            awaitBulk(
                retried,
                createIndexItem("live", "b", "{ }", "key"),
                createIndexItem("live", "c", "{}", "key"),
                createIndexItem("live", "d", "{}", "key")))
        .map(TestDocuments::getStatus)
        .containsExactly(422, 200, 200, 200);
  }

  @Test
  void lookupsEndAfterTwiceTheRetention() {
    cluster.createIndex(
        "second", "{\"settings\": {\"number_of_shards\": 1, \"idempotency.retention\": \"10m\"}}");
    cluster.await(cluster.getProcess(0).getIndices().deleteIndices("first", false, TIMEOUT));
    cluster.runFor(Duration.ofSeconds(1));
    switchAlias("second");
    String datedKey = createDatedKey();
    WriteItem dated = createItem(datedKey);
    List<WriteResult> originals =
        Stream.of(datedKey, "undated")
            .map(key -> writeWithLegacyIds(key, "{}").getFirst())
            .toList();
    migrateIndices();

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
    List<WriteResult> originals =
        Stream.of("a", "b", "c", "d").map(key -> writeWithLegacyIds(key, "{}").getFirst()).toList();
    migrateIndices();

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
