package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.guarantees.GuaranteeFixture.SETTLE_DURATION;
import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.simulation.SimulatedNetwork.Packet;
import io.cedarline.metadata.index.ReplaceDefinitions;
import io.cedarline.shard.ShardStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry deletes no live document under a wrong clock or a replaced setting. */
class ExpirySafetyTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(2);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private GuaranteeFixture fixture;
  private ShardId shard;

  private void createIndex(int replicaCount) {
    fixture =
        new GuaranteeFixture(
            cluster,
            """
            {'settings': {'number_of_replicas': %d,
               'expiry': {'field': 'listed', 'after': '1h', 'interval': '200ms'}},
             'mappings': {'properties': {'listed': {'type': 'date'}}}}
            """
                .formatted(replicaCount));
    shard = fixture.getShards().getFirst();
  }

  private void saveDocument(String prefix, Duration age) {
    long nowMillis = cluster.awaitLeader(shard).getRuntime().getClock().getEpochMillis();
    fixture.saveDocuments(prefix, 1, "{'listed': " + (nowMillis - age.toMillis()) + "}");
  }

  private long countExpiries() {
    cluster.runFor(SETTLE_DURATION);
    return fixture.describeHistory(cluster.awaitLeader(shard), shard).stream()
        .filter(event -> event.contains("EXPIRY"))
        .count();
  }

  private List<SimulatedNode> getFollowers() {
    SimulatedNode leader = cluster.awaitLeader(shard);
    return cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneClockAtATimeThatIsAheadExpiresNoLiveDocument(int replicaCount) {
    createIndex(replicaCount);
    saveDocument("live", Duration.ZERO);
    saveDocument("due", Duration.ofSeconds(3598));

    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().shiftWallClock(CLOCK_ERROR);
      assertThat(countExpiries()).isEqualTo(1);
      node.getRuntime().shiftWallClock(CLOCK_ERROR.negated());
    }
  }

  @Test
  void expiryContinuesBesideAFollowerThatIsBehindOrPaused() {
    createIndex(2);
    SimulatedNode follower = getFollowers().getFirst();

    follower.getRuntime().shiftWallClock(CLOCK_ERROR.negated());
    saveDocument("first", Duration.ofDays(1));
    assertThat(countExpiries()).isEqualTo(1);

    follower.getRuntime().pause();
    cluster.await(
        GuaranteeFixture.startWrite(
            cluster.awaitLeader(shard).getProcess(), "second", "k", "{'listed': '1960-01-01'}"));
    assertThat(countExpiries()).isEqualTo(2);
  }

  /** The delays cover the phases of the shard's scans and of its reconciliation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 125, 250, 375})
  void settingThatIsAcknowledgedAfterTheSwitchOfARolloverHolds(int delayMillis) {
    createIndex(2);
    cluster.await(fixture.getProcess().getTasks().startRollover(INDEX, parseJson("{}"), TIMEOUT));
    cluster.awaitState(state -> state.indices().get(INDEX).definition().generation() == 2);
    cluster.runFor(Duration.ofMillis(delayMillis));

    cluster.await(
        fixture
            .getProcess()
            .getIndices()
            .updateSettings(INDEX, parseJson("{\"expiry.after\": \"365d\"}"), TIMEOUT));

    assertThat(getShardStatus().definitionVersion())
        .as("the version of generation 1 in the shard")
        .isEqualTo(cluster.getState().indices().get(INDEX).pendingDefinition().version());
    saveDocument("live", Duration.ofDays(1));
    assertThat(countExpiries()).isZero();
  }

  @Test
  void settingHoldsInAShardThatBeginsItsRolloverAfterTheChange() {
    createIndex(2);
    NodeId controller = cluster.awaitLeader(ShardId.METADATA).getId();
    fixture.reshard(8);
    cluster.runFor(Duration.ofSeconds(30));
    shard =
        fixture.getShards().stream()
            .filter(each -> !cluster.awaitLeader(each).getId().equals(controller))
            .findFirst()
            .orElseThrow();
    SimulatedNode leader = cluster.awaitLeader(shard);
    ClusterNode coordinator =
        getFollowers().stream()
            .filter(node -> !node.getId().equals(controller))
            .findFirst()
            .orElseThrow()
            .getProcess();
    Predicate<Packet> isStateForLeader =
        packet ->
            packet.target().equals(leader.getId()) && packet.rpcName().startsWith("metadata.");
    cluster.getNetwork().setDropFilter(isStateForLeader);
    cluster
        .getNetwork()
        .setDelayFilter(
            packet ->
                packet.sender().equals(controller)
                    && packet.rpcName().equals("shard.execute")
                    && !packet.isResponse());
    cluster.await(coordinator.getTasks().startRollover(INDEX, parseJson("{}"), TIMEOUT));
    cluster.await(
        coordinator
            .getIndices()
            .updateSettings(INDEX, parseJson("{\"expiry.after\": \"365d\"}"), TIMEOUT));

    cluster.getNetwork().heal();
    cluster.getNetwork().setDropFilter(isStateForLeader);
    cluster.runFor(Duration.ofSeconds(20));

    ShardStatus status = getShardStatus();
    assertThat(status.generation()).isEqualTo(2);
    assertThat(status.definitionVersion())
        .isEqualTo(
            coordinator.getMetadata().getState().indices().get(INDEX).definition().version());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgedRolloverHoldsBeforeTheShardHasLoggedIt(boolean isLeaderCutOff) {
    createIndex(2);
    NodeId controller = cluster.awaitLeader(ShardId.METADATA).getId();
    fixture.reshard(8);
    cluster.runFor(Duration.ofSeconds(30));
    shard =
        fixture.getShards().stream()
            .filter(each -> !cluster.awaitLeader(each).getId().equals(controller))
            .findFirst()
            .orElseThrow();
    NodeId leader = cluster.awaitLeader(shard).getId();
    long dueMillis = cluster.getNode(0).getRuntime().getClock().getEpochMillis() + 10_000;
    fixture.saveDocuments("d", 40, "{'listed': %d}".formatted(dueMillis - 3_600_000));
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.target().equals(leader)
                    && (packet.rpcName().equals("shard.execute")
                        || (isLeaderCutOff && packet.rpcName().startsWith("metadata."))));
    cluster.await(
        cluster
            .awaitLeader(ShardId.METADATA)
            .getProcess()
            .getTasks()
            .startRollover(
                INDEX, parseJson("{\"settings\": {\"expiry.after\": \"365d\"}}"), TIMEOUT));
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(countExpiries()).isZero();
  }

  private ShardStatus getShardStatus() {
    return cluster
        .awaitLeader(shard)
        .getProcess()
        .getLocalShards()
        .findReplica(shard)
        .orElseThrow()
        .getStatus();
  }

  @Test
  void healthReportsAStoredDelayWithTheUnitOfMonths() {
    createIndex(2);
    IndexDefinition definition = cluster.getState().indices().get(INDEX).definition();
    IndexDefinition stored = definition.withSettings(definition.settingsJson().replace("1h", "6M"));
    cluster.await(
        fixture
            .getProcess()
            .getMetadata()
            .submit(new ReplaceDefinitions(List.of(stored), true), TIMEOUT));
    fixture.runAllTasks(2);

    assertThat(cluster.awaitStatus(HealthStatus.GREEN).listProblems())
        .singleElement()
        .asString()
        .contains("[index.expiry.after] is [6M]", "no document expires");
  }
}
