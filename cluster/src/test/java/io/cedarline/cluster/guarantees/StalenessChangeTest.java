package io.cedarline.cluster.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.feed.ConsumerSpec;
import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.index.AliasAction;
import io.cedarline.metadata.state.PendingFence;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of {@code index.search.max_staleness} while a follower is cut off. */
class StalenessChangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final UUID indexUuid =
      cluster.createIndex("items", "{\"settings\": {\"search.max_staleness\": \"60s\"}}").uuid();
  private final SimulatedNode leader = cluster.awaitLeader(new ShardId(indexUuid, HashRange.ALL));
  private final ClusterNode process = leader.getProcess();
  private final SimulatedNode follower =
      cluster.getNodes().stream().filter(node -> node != leader).toList().getLast();

  private void isolateFollower() {
    cluster.awaitStatus(HealthStatus.GREEN);
    cluster.getNetwork().isolate(follower.getId());
    cluster.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<Void> setMaxStaleness(String value) {
    String settings = "{\"search.max_staleness\": \"" + value + "\"}";
    return process
        .getIndices()
        .updateSettings("items", SimulatedCluster.parseJson(settings), TIMEOUT);
  }

  private List<PendingFence.Type> listPendingTypes() {
    return process.getMetadata().getState().pendingFences().values().stream()
        .flatMap(fence -> fence.changes().stream())
        .map(PendingFence.Change::type)
        .toList();
  }

  @Test
  void raisedBoundWaitsForNoLease() {
    isolateFollower();

    cluster.await(setMaxStaleness("10m"));

    assertThat(listPendingTypes()).isEmpty();
  }

  @Test
  void synonymUpdateReturnsAfterTheFormerLeases() {
    String settings =
        """
        {"analysis": {"filter": {"live": {"type": "synonym_graph", "updateable": true, "synonyms": ["%s"]}}}}
        """;
    UUID uuid =
        cluster
            .createIndex("words", "{\"settings\": " + settings.formatted("sofa, couch") + "}")
            .uuid();
    cluster.awaitStatus(HealthStatus.GREEN);
    cluster.getNetwork().isolate(follower.getId());

    cluster.await(
        process
            .getIndices()
            .updateSettings(
                "words",
                SimulatedCluster.parseJson(settings.formatted("sofa, settee")),
                SimulatedCluster.TIMEOUT));

    assertThat(follower.getProcess().getLocalShards().acquireViews(uuid, 1, HashRange.ALL))
        .isEmpty();
  }

  @Test
  void loweredBoundDelaysNoConsumerOrNewAlias() {
    isolateFollower();
    for (int attempt = 0; attempt < 2; attempt++) {
      CompletableFuture<Void> change = setMaxStaleness("1s");
      cluster.runFor(TIMEOUT.plusSeconds(1));
      assertThat(change).isCompletedExceptionally();
    }

    var alias = new AliasAction(AliasAction.Type.ADD, "items", "current", null, false);
    assertThat(cluster.await(process.getIndices().updateAliases(List.of(alias), TIMEOUT))).isTrue();
    var consumer =
        new ConsumerSpec("audit", "items", List.of(Origin.CLIENT), ConsumerStart.NOW, false, null);
    assertThat(cluster.await(process.getFeed().createConsumer(consumer, TIMEOUT))).isTrue();

    assertThat(listPendingTypes()).containsExactly(PendingFence.Type.MAX_STALENESS);
    cluster.runFor(Duration.ofSeconds(100));
    assertThat(listPendingTypes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolloverToALowerBoundCompletesAfterTheFormerLeases(boolean isolatesAfterSwitch) {
    cluster.awaitStatus(HealthStatus.GREEN);
    if (!isolatesAfterSwitch) {
      isolateFollower();
    }
    String taskId = startRollover("1s");
    cluster
        .getScheduler()
        .runUntil(
            () ->
                process
                        .getMetadata()
                        .getState()
                        .findIndex(indexUuid)
                        .orElseThrow()
                        .definition()
                        .generation()
                    == 2);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNetwork().isolate(follower.getId());

    assertThat(
            cluster
                .await(process.getTasks().awaitTask(taskId, Duration.ofSeconds(90)))
                .isCompleted())
        .isTrue();

    for (int generation = 1; generation <= 2; generation++) {
      assertThat(
              follower
                  .getProcess()
                  .getLocalShards()
                  .acquireViews(indexUuid, generation, HashRange.ALL))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"60s", "10m"})
  void otherRolloverWaitsForNoLease(String maxStaleness) {
    isolateFollower();

    String taskId = startRollover(maxStaleness);

    assertThat(
            cluster
                .await(process.getTasks().awaitTask(taskId, Duration.ofSeconds(20)))
                .isCompleted())
        .isTrue();
    assertThat(listPendingTypes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfMappingsCompletesAfterTheFormerLeases(boolean isRollover) {
    String mappings = "{\"properties\": {\"title\": {\"type\": \"text\"}}}";
    Duration timeout = Duration.ofSeconds(90);
    isolateFollower();

    if (isRollover) {
      var body = SimulatedCluster.parseJson("{\"mappings\": " + mappings + "}");
      String taskId = cluster.await(process.getTasks().startRollover("items", body, TIMEOUT)).id();
      assertThat(cluster.await(process.getTasks().awaitTask(taskId, timeout)).isCompleted())
          .isTrue();
    } else {
      cluster.await(
          process.getIndices().putMappings("items", SimulatedCluster.parseJson(mappings), timeout));
    }

    assertThat(follower.getProcess().getLocalShards().acquireViews(indexUuid, 1, HashRange.ALL))
        .isEmpty();
  }

  private String startRollover(String maxStaleness) {
    String body = "{\"settings\": {\"search.max_staleness\": \"" + maxStaleness + "\"}}";
    return cluster
        .await(process.getTasks().startRollover("items", SimulatedCluster.parseJson(body), TIMEOUT))
        .id();
  }
}
