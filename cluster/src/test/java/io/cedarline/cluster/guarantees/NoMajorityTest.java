package io.cedarline.cluster.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.feed.simulation.SimulatedSink;
import io.cedarline.shard.event.Origin;
import io.cedarline.writecoordination.WriteItem;
import io.cedarline.writecoordination.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes to a shard whose leader and one follower are frozen. */
class NoMajorityTest {
  private SimulatedCluster cluster;
  private SimulatedNode coordinator;

  private void assertWrite(String id, int expectedStatus, long maxMillis) {
    long startNanos = cluster.getScheduler().getNanoTime();
    WriteResult result =
        cluster.await(GuaranteeFixture.startWrite(coordinator.getProcess(), id, id, "{}"));
    assertThat(TestDocuments.getStatus(result)).as("%s", result).isEqualTo(expectedStatus);
    assertThat(Duration.ofNanos(cluster.getScheduler().getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(maxMillis));
  }

  /** Returns the paused nodes. The remaining voter becomes the coordinator. */
  private List<SimulatedNode> pauseMajority(GuaranteeFixture fixture) {
    cluster = fixture.cluster;
    ShardId shard = fixture.getShards().getFirst();
    SimulatedNode leader = cluster.awaitLeader(shard);
    List<SimulatedNode> voters = new ArrayList<>(cluster.getNodes());
    coordinator = voters.stream().filter(node -> node != leader).findFirst().orElseThrow();
    voters.remove(coordinator);
    assertWrite("before", 200, 1_000);
    voters.forEach(node -> node.getRuntime().pause());
    return voters;
  }

  @Test
  void writesFailQuicklyWithoutAMetadataLeaderAndResumeAtOnce() {
    GuaranteeFixture fixture = new GuaranteeFixture(SimulatedCluster.start(1, 3), "{}");
    SimulatedSink.Topic topic = fixture.createConsumer("audit", Origin.CLIENT);
    fixture.cluster.createIndex("other", 6);
    List<SimulatedNode> paused = pauseMajority(fixture);

    assertWrite("sent", 504, 2_500);
    assertWrite("refused", 503, 100);
    for (int i = 0; i < 12; i++) {
      WriteItem item = TestDocuments.createIndexItem("other", "d" + i, "{}", "k" + i);
      assertThat(
              TestDocuments.getStatus(
                  cluster.await(TestDocuments.write(coordinator.getProcess(), item))))
          .as("a write to another shard on the same nodes")
          .isEqualTo(503);
    }
    cluster.runFor(Duration.ofSeconds(5));
    assertWrite("refused-later", 503, 100);

    paused.forEach(node -> node.getRuntime().resume());
    assertWrite("sent", 200, 2_000);
    assertThat(fixture.readField(topic, "id")).containsExactly("before", "sent");
  }

  @Test
  void rebootedVoterFormsNoMajorityWithJustOneOther() {
    cluster = SimulatedCluster.start(1, 3);
    cluster.createIndex(GuaranteeFixture.INDEX, 1);
    coordinator = cluster.getNode(0);
    cluster.getNode(1).kill();
    cluster.getNode(2).losePower();
    cluster.getNode(2).start();
    cluster.runFor(Duration.ofSeconds(2));

    assertWrite("refused", 503, 2_500);
    assertWrite("refused", 503, 100);

    cluster.getNode(1).start();
    cluster.awaitStartup();
    assertWrite("saved", 200, 2_000);
  }

  @Test
  void writeWaitsThroughAShortLossOfTheMajority() {
    List<SimulatedNode> paused =
        pauseMajority(new GuaranteeFixture(SimulatedCluster.start(1, 3), "{}"));
    cluster
        .getScheduler()
        .schedule(
            Duration.ofMillis(1_500), () -> paused.forEach(node -> node.getRuntime().resume()));
    assertWrite("delayed", 200, 3_000);
  }

  /** Returns the only replica's node. Another node becomes the coordinator. */
  private SimulatedNode startUnreplicatedShard() {
    cluster = SimulatedCluster.start(1, 3);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_replicas': 0}}");
    SimulatedNode leader = cluster.awaitLeader(fixture.getShards().getFirst());
    coordinator =
        cluster.getNodes().stream().filter(node -> node != leader).findFirst().orElseThrow();
    assertWrite("before", 200, 1_000);
    return leader;
  }

  private void pauseFor(SimulatedNode node, Duration duration) {
    node.getRuntime().pause();
    cluster.getScheduler().schedule(duration, () -> node.getRuntime().resume());
  }

  @Test
  void keylessWriteThatWasSentWaitsForASlowLeader() {
    pauseFor(startUnreplicatedShard(), Duration.ofSeconds(6));

    WriteItem item = TestDocuments.createIndexItem(GuaranteeFixture.INDEX, "slow", "{}", null);
    WriteResult result = cluster.await(TestDocuments.write(coordinator.getProcess(), item));

    assertThat(TestDocuments.getStatus(result)).as("%s", result).isEqualTo(200);
  }

  @Test
  void nodeThatAnswersWritesIsReachableAlthoughItsProbesTimeOut() {
    SimulatedNode leader = startUnreplicatedShard();
    cluster.getNetwork().setDelayFilter(packet -> packet.rpcName().equals("routing.probe"));

    for (int i = 0; i < 3; i++) {
      pauseFor(leader, Duration.ofMillis(500));
      assertWrite("d" + i, 200, 1_000);
      cluster.runFor(Duration.ofSeconds(2));
    }
  }

  @Test
  void silenceThatHasEndedCausesNoRefusalInALaterPause() {
    SimulatedNode leader = startUnreplicatedShard();
    cluster.getNetwork().isolate(leader.getId());
    assertWrite("sent", 504, 2_500);
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(5));

    pauseFor(leader, Duration.ofMillis(100));

    assertWrite("delayed", 200, 1_000);
  }

  @Test
  void firstWriteIsRefusedAtOnceIfTheClusterStateKnowsTheLoss() {
    cluster = SimulatedCluster.start(1, 5);
    GuaranteeFixture fixture =
        new GuaranteeFixture(cluster, "{'settings': {'number_of_shards': 8}}");
    coordinator = cluster.getNode(0);
    List<NodeId> lostNodes = List.of(new NodeId("n3"), new NodeId("n4"));
    lostNodes.forEach(cluster.getNetwork()::isolate);
    cluster.runFor(Duration.ofSeconds(4));

    int refusalCount = 0;
    for (int i = 0; i < 40; i++) {
      String id = "d" + i;
      boolean isLost =
          cluster.getState().routes().get(fixture.findShard(id)).getNodes().containsAll(lostNodes);
      assertWrite(id, isLost ? 503 : 200, isLost ? 100 : 300);
      refusalCount += isLost ? 1 : 0;
    }
    assertThat(refusalCount).isBetween(1, 39);
  }
}
