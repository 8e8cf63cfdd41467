package io.cedarline.metadata.placement;

import static io.cedarline.metadata.placement.PlacementFixture.INDEX;
import static io.cedarline.metadata.placement.PlacementTest.addNodes;
import static io.cedarline.metadata.placement.PlacementTest.setReplicaCount;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import io.cedarline.search.index.InMemorySearchIndexStore;
import io.cedarline.shard.Document;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.shardhost.DiskExportFiles;
import io.cedarline.storage.disk.SimulatedDisk;
import io.cedarline.storage.document.StoreBatch;
import io.cedarline.storage.log.GroupLog;
import io.cedarline.writecoordination.WriteItem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong value on one replica must not become the value of the others. */
class WrongValueTest {
  private final PlacementFixture fixture = new PlacementFixture(1, 3, 1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final ShardId shardId = fixture.getRoutes().getFirst().shardId();
  private final SimulatedNode leader = cluster.awaitLeader(shardId);
  private final SimulatedNode follower =
      cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();

  private void overwrite(SimulatedNode node, String id, StoredValue value) {
    StoreBatch batch = new StoreBatch();
    new StoreChange(TableKey.ofDocument(shardId.indexUuid(), id), value).addTo(batch);
    node.getDocumentStore(shardId).write(batch);
  }

  private static StoredValue createDocument(String source) {
    return new StoredValue.Live(new Document(1, 0, source.getBytes(UTF_8)));
  }

  private String readSource(SimulatedNode node, String id) {
    return StoredValue.findDocument(
            node.getDocumentStore(shardId), TableKey.ofDocument(shardId.indexUuid(), id))
        .map(document -> new String(document.source(), UTF_8))
        .orElse(null);
  }

  private void assertEveryNodeHolds(String id, String expectedSource) {
    assertThat(cluster.getNodes()).map(node -> readSource(node, id)).containsOnly(expectedSource);
  }

  private Membership getMembership() {
    return fixture.getRoutes().getFirst().membership();
  }

  @Test
  void wrongValueOnTheLeaderIsRepairedBeforeItsCopyVotes() {
    overwrite(leader, "extra", createDocument("{}"));
    addNodes(cluster, 1);
    setReplicaCount(fixture, 3);
    cluster.getScheduler().runUntil(() -> getMembership().voters().size() == 4);
    assertEveryNodeHolds("extra", null);
  }

  @Test
  void updateDoesNotCommitTheLeadersWrongValue() {
    overwrite(leader, "d1", createDocument("{\"wrong\":1}"));
    assertUpdateCommitsNoWrongValue();
  }

  @Test
  @KnownIssue(id = "J12", message = "source on a follower")
  void updateDoesNotCommitAWrongValueThatTheSearchIndexShares() {
    rebuildSearchIndexFromWrongValue(Duration.ofMillis(1));
    assertUpdateCommitsNoWrongValue();
  }

  @Test
  @KnownIssue(id = "J12", message = "source on a follower")
  void updateDoesNotCommitAWrongValueWithoutASearchIndex() {
    rebuildSearchIndexFromWrongValue(Duration.ofHours(1));
    assertUpdateCommitsNoWrongValue();
  }

  /** Restarts the leader without its search index, and each other leader until it leads again. */
  private void rebuildSearchIndexFromWrongValue(Duration indexingTime) {
    cluster.runFor(Duration.ofMinutes(1));
    overwrite(leader, "d1", createDocument("{\"wrong\":1}"));
    writeDisputedDocument();
    cluster.runFor(Duration.ofMinutes(1));
    leader.kill();
    SimulatedDisk disk = leader.getDisk();
    leader.restoreBackup(
        new SimulatedNode.Backup(disk, new InMemorySearchIndexStore(new DiskExportFiles(disk))));
    leader.start();
    leader.getRuntime().setServiceTime(WorkerPool.INDEXING, indexingTime);
    cluster.runFor(Duration.ofMinutes(1));
    for (int i = 0; i < 20 && !cluster.awaitLeader(shardId).equals(leader); i++) {
      SimulatedNode other = cluster.awaitLeader(shardId);
      other.kill();
      cluster.runFor(Duration.ofSeconds(5));
      other.start();
    }
    assertThat(cluster.awaitLeader(shardId)).isEqualTo(leader);
  }

  private void assertUpdateCommitsNoWrongValue() {
    sendUpdate("d1");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(readSource(follower, "d1"))
        .isNotNull()
        .as("source on a follower")
        .doesNotContain("wrong");
  }

  @Test
  @KnownIssue(id = "J12", message = "version of the replacement")
  void replacementDoesNotContinueTheLeadersWrongVersion() {
    overwrite(leader, "d1", new StoredValue.Live(new Document(7, 7, "{}".getBytes(UTF_8))));

    var result =
        cluster.await(
            TestDocuments.write(
                leader.getProcess(), TestDocuments.createIndexItem(INDEX, "d1", "{}", "key")));

    assertThat(((WriteOutcome.Saved) result.outcome()).version())
        .as("version of the replacement")
        .isEqualTo(2);
  }

  private int sendUpdate(String id) {
    Operation update = new Operation.Update("{\"price\":2}".getBytes(UTF_8), null, false, false);
    return TestDocuments.getStatus(
        cluster.await(
            TestDocuments.write(
                leader.getProcess(), new WriteItem(INDEX, id, update, null, "key"))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void refusedUpdateSucceedsOnceItsDocumentIsRepaired(int documentAgeSeconds) {
    cluster.runFor(Duration.ofSeconds(documentAgeSeconds));
    overwrite(leader, "d1", createDocument("{\"wrong\":1}"));
    overwrite(leader, "d2", null);

    assertThat(List.of("d1", "d2")).map(this::sendUpdate).containsOnly(503);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(List.of("d1", "d2")).map(this::sendUpdate).containsOnly(200);
    cluster.runFor(Duration.ofSeconds(1));
    assertEveryNodeHolds("d1", "{\"price\":2}");
    assertEveryNodeHolds("d2", "{\"price\":2}");
  }

  @Test
  void wrongValueInTheViewsSnapshotIsNotTakenForALaterWrite() {
    overwrite(leader, "extra", createDocument("{}"));
    overwrite(leader, "d1", new StoredValue.Tombstone(2, 0));
    cluster.runFor(Duration.ofSeconds(35));

    assertThat(List.of("extra", "d1")).map(this::sendUpdate).containsOnly(503);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(List.of("extra", "d1")).map(this::sendUpdate).containsExactly(404, 200);
  }

  @Test
  void learnerIsNotPromotedWhileAKeyIsUnresolved() {
    overwrite(leader, "disputed", new StoredValue.Tombstone(1, 0));
    overwrite(follower, "disputed", new StoredValue.Tombstone(2, 0));
    addNodes(cluster, 1);
    setReplicaCount(fixture, 3);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(getMembership().learners()).hasSize(1);

    writeDisputedDocument();
    fixture.writeUntil(() -> getMembership().voters().size() == 4);
    assertEveryNodeHolds("disputed", "{}");
  }

  @Test
  void wrongValuesInARebuiltReplicaAreRepairedFromTheThirdVoter() {
    follower.kill();
    follower.wipeDisk();
    overwrite(leader, "d1", createDocument("{\"wrong\":1}"));
    overwrite(leader, "d2", null);
    overwrite(leader, "extra", createDocument("{}"));
    follower.start();
    cluster.awaitAllNodes();
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    cluster.runFor(Duration.ofSeconds(30));

    assertEveryNodeHolds("d1", "{}");
    assertEveryNodeHolds("d2", "{}");
    assertEveryNodeHolds("extra", null);
  }

  @Test
  void entryThatChangesInTheLeadersMemoryIsNotApplied() {
    String source = "{\"price\":1111}";
    leader.getOverloadFlag().set(true);
    cluster.runFor(Duration.ofMillis(10));
    var response =
        TestDocuments.write(
            follower.getProcess(), TestDocuments.createIndexItem(INDEX, "a", source, "key"));
    cluster.getScheduler().runUntil(() -> readSource(follower, "a") != null);
    GroupLog log = leader.getLogStore().getGroups().get(shardId);
    byte[] payload =
        ((LogEntry.Command)
                log.readEntries(log.getLastIndex(), log.getLastIndex(), 1).getFirst().payload())
            .bytes();
    payload[new String(payload, ISO_8859_1).indexOf("1111")] ^= 2;
    leader.getOverloadFlag().set(false);

    assertThat(TestDocuments.getStatus(cluster.await(response))).isEqualTo(200);
    cluster.runFor(Duration.ofSeconds(30));
    assertEveryNodeHolds("a", source);
  }

  @Test
  void healthyVoterIsNotRemovedUntilARebuiltReplicaIsCompared() {
    rebuildReplicaWithDisputedKey();
    setReplicaCount(fixture, 0);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(getMembership().voters()).hasSize(3);

    writeDisputedDocument();
    fixture.writeUntil(() -> getMembership().voters().size() == 1);
  }

  @Test
  void drainReportsAnUnresolvedKey() {
    rebuildReplicaWithDisputedKey();
    addNodes(cluster, 1);
    fixture.startDrain(leader.getId());
    cluster.runFor(Duration.ofMinutes(1));

    DrainStatus status =
        cluster.await(
            fixture
                .getProcess()
                .getPlacement()
                .getDrainStatus(leader.getId(), SimulatedCluster.TIMEOUT));
    assertThat(status.isCompleted()).isFalse();
    assertThat(status.problem()).contains("no majority value");

    writeDisputedDocument();
    fixture.writeUntil(() -> !fixture.getRoutes().getFirst().getNodes().contains(leader.getId()));
  }

  private void rebuildReplicaWithDisputedKey() {
    SimulatedNode third =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader) && !node.equals(follower))
            .findFirst()
            .orElseThrow();
    overwrite(leader, "disputed", createDocument("{\"a\":1}"));
    overwrite(third, "disputed", createDocument("{\"a\":2}"));
    addNodes(cluster, 1);
    follower.kill();
    fixture.writeUntil(() -> !fixture.getRoutes().getFirst().getNodes().contains(follower.getId()));
  }

  private void writeDisputedDocument() {
    cluster.await(
        TestDocuments.write(
            fixture.getProcess(), TestDocuments.createIndexItem(INDEX, "disputed", "{}", "key")));
  }
}
