package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.guarantees.GuaranteeFixture.SETTLE_DURATION;
import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.TestDocuments.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.ClusterHealth;
import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.health.ShardHealth;
import io.cedarline.cluster.simulation.EditWorkload;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.cluster.simulation.TestSearches;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.feed.simulation.SimulatedSink.Topic;
import io.cedarline.metadata.state.Task;
import io.cedarline.metadata.task.TaskService;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.storage.disk.SimulatedDisk;
import io.cedarline.writecoordination.WriteItem;
import io.cedarline.writecoordination.WriteResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Full, failing, slow and damaged disks under whole nodes. */
class DiskFaultTest {
  private static final long MIN_USABLE_BYTES = 256 << 10;
  private static final String SOURCE = "{" + " ".repeat(1000) + "}";

  private final SimulatedCluster cluster = startCluster();
  private final GuaranteeFixture fixture = new GuaranteeFixture(cluster, "{}");
  private final ShardId shard = fixture.getShards().getFirst();

  private static SimulatedCluster startCluster() {
    return SimulatedCluster.start(
        1, 3, SimulatedCluster.Options.createDefault(3).withMinUsableDiskBytes(MIN_USABLE_BYTES));
  }

  private SimulatedNode selectNode(boolean isLeader) {
    SimulatedNode leader = cluster.awaitLeader(shard);
    return cluster.getNodes().reversed().stream()
        .filter(node -> node.equals(leader) == isLeader)
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedNode> selectMajority(boolean includesLeader) {
    SimulatedNode excluded = selectNode(!includesLeader);
    return cluster.getNodes().stream().filter(node -> !node.equals(excluded)).toList();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void oneFullDiskStopsNoWrite(boolean isLeader, boolean restartsNodes) {
    Topic audit = fixture.createConsumer("audit", Origin.CLIENT);
    SimulatedNode node = selectNode(isLeader);
    limitUsableSpace(node, MIN_USABLE_BYTES / 2);
    node.getDisk().setCapacity(node.getDisk().getUsedBytes());
    List<String> keys = IntStream.range(0, 300).mapToObj(number -> "k" + number).toList();
    for (String key : keys) {
      assertThat(getStatus(fixture.write("hot", key, SOURCE))).as(key).isEqualTo(200);

      cluster.runFor(Duration.ofSeconds(2));
    }
    if (restartsNodes) {
      cluster.getNodes().forEach(SimulatedNode::kill);
      cluster.getNodes().forEach(SimulatedNode::start);
    }

    node.getDisk().removeCapacityLimit();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readField(audit, "idempotency_key")).isEqualTo(keys);
    cluster.awaitStatus(HealthStatus.GREEN);
  }

  @Test
  void voterThatTheMajorityHasFilledStillDeletesAnIndex() {
    cluster.createIndex("other", "{\"settings\": {\"number_of_shards\": 8}}");
    SimulatedNode node = selectNode(false);
    limitUsableSpace(node, 0);
    for (int round = 0; round < 20; round++) {
      // Another program takes all space that the node releases.
      node.getDisk().setCapacity(node.getDisk().getUsedBytes());
      for (int i = 0; i < 10; i++) {
        cluster.await(
            TestDocuments.write(
                fixture.getProcess(),
                TestDocuments.createIndexItem("other", round + "-" + i, SOURCE, null)));
      }
      // No quota limits the entries of the metadata group.
      fixture.createConsumer("audit", Origin.CLIENT);
      cluster.await(fixture.getProcess().getFeed().deleteConsumer("audit", TIMEOUT));
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(node.getLogStore().isOverloaded()).isTrue();

    cluster.await(fixture.getProcess().getIndices().deleteIndices(INDEX, false, TIMEOUT));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(node.getLogStore().getGroups()).doesNotContainKey(shard);
    assertThat(node.getProcess().getReplication().getStatuses())
        .noneMatch(replica -> replica.shardId().equals(shard));
    node.getDisk().removeCapacityLimit();
    cluster.awaitStatus(HealthStatus.GREEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 32})
  void writesToOneIndexLeaveAFullVoterAvailableForOthers(int shardCount) {
    cluster.createIndex("other", "{\"settings\": {\"number_of_shards\": " + shardCount + "}}");
    fixture.saveDocuments("d", 1, "{}");
    SimulatedNode node = selectNode(false);
    limitUsableSpace(node, 0);
    for (int i = 0; i < 400; i++) {
      WriteItem item = TestDocuments.createIndexItem("other", "d" + i, SOURCE, "k" + i);
      assertThat(getStatus(cluster.await(TestDocuments.write(fixture.getProcess(), item))))
          .isEqualTo(200);
    }

    selectNode(true).kill();
    cluster.runFor(SETTLE_DURATION);

    assertThat(node.getLogStore().isOverloaded()).isFalse();
    assertThat(cluster.await(TestDocuments.getDocument(node.getProcess(), INDEX, "d0")).document())
        .isNotNull();
  }

  @Test
  void shardThatHasWrittenPastAFullVoterServesReadsAfterItsLeaderIsStopped() {
    limitUsableSpace(selectNode(false), 0);
    fixture.saveDocuments("d", 400, SOURCE);

    stopLeaderAndAssertReads();
  }

  @Test
  void stoppedLeaderHandsOverToALowDiskBesideAFullOne() {
    List<SimulatedNode> followers = selectMajority(false);
    limitUsableSpace(followers.getLast(), 0);
    fixture.saveDocuments("d", 400, SOURCE);
    limitUsableSpace(followers.getFirst(), MIN_USABLE_BYTES * 3 / 4);
    cluster.runFor(SETTLE_DURATION);

    stopLeaderAndAssertReads();
  }

  private void stopLeaderAndAssertReads() {
    SimulatedNode leader = selectNode(true);
    cluster.await(leader.getProcess().close());
    leader.kill();
    cluster.runFor(SETTLE_DURATION);

    for (SimulatedNode node : cluster.getRunningNodes()) {
      assertThat(
              cluster.await(TestDocuments.getDocument(node.getProcess(), INDEX, "d399")).document())
          .isNotNull();
    }
  }

  @Test
  void acknowledgedEventsThatAwaitTheirTrimAreNoBacklog() {
    fixture.createConsumer("audit", Origin.CLIENT);
    limitUsableSpace(selectNode(false), MIN_USABLE_BYTES / 2);

    for (int i = 0; i < 100; i++) {
      fixture.saveDocuments(i + "-", 1, "{" + " ".repeat(150) + "}");
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void followerBeyondItsQuotaIsOfferedACopy() {
    SimulatedNode node = selectNode(false);
    limitUsableSpace(node, 0);
    List<String> rpcNames = new ArrayList<>();
    cluster.getNetwork().setMessageObserver((packet, _) -> rpcNames.add(packet.rpcName()));

    fixture.saveDocuments("d", 100, SOURCE);
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(rpcNames.stream().distinct()).anyMatch(name -> name.contains("offer"));
  }

  @Test
  void backlogFillsOneVoterWhichRecoversUnderSteadyWrites() {
    Topic audit = fixture.createConsumer("audit", Origin.CLIENT);
    audit.setReachable(false);
    SimulatedNode node = selectNode(false);
    limitUsableSpace(node, 2 * MIN_USABLE_BYTES);
    List<String> keys = IntStream.range(0, 300).mapToObj(number -> "k" + number).toList();
    for (String key : keys.subList(0, 150)) {
      assertThat(getStatus(fixture.write("hot", key, "{" + " ".repeat(4000) + "}")))
          .as(key)
          .isEqualTo(200);
      cluster.runFor(Duration.ofMillis(50));
    }
    assertThat(node.getLogStore().getUsableBytes()).isZero();

    audit.setReachable(true);
    for (String key : keys.subList(150, keys.size())) {
      assertThat(getStatus(fixture.write("hot", key, "{}"))).as(key).isEqualTo(200);
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(node.getLogStore().getUsableBytes()).isPositive();
    assertThat(fixture.readField(audit, "idempotency_key")).isEqualTo(keys);
    assertThat(
            cluster
                .await(fixture.getProcess().getHealth().getHealth(INDEX))
                .countCopies(ShardHealth.State.STARTED))
        .isEqualTo(3);
  }

  @Test
  void hungLeaderHandsOverToAFollowerWithALowDisk() {
    fixture.saveDocuments("d", 1, "{}");
    cluster.getNodes().forEach(node -> limitUsableSpace(node, MIN_USABLE_BYTES / 2));
    SimulatedNode leader = selectNode(true);
    SimulatedNode follower = selectNode(false);
    leader.getRuntime().setServiceTime(WorkerPool.LOG, Duration.ofHours(1));

    cluster.await(
        follower
            .getProcess()
            .getRouter()
            .executeCommand(
                fixture.indexUuid, HashRange.ALL, new ShardCommand.Refresh(), SETTLE_DURATION));

    assertThat(selectNode(true)).isNotEqualTo(leader);
  }

  @Test
  void healthNamesAFullDiskThatStopsNoWrite() {
    SimulatedNode node = selectNode(false);
    limitUsableSpace(node, MIN_USABLE_BYTES / 2);

    ClusterHealth health = cluster.await(fixture.getProcess().getHealth().getHealth(INDEX));

    assertThat(health.getStatus()).isEqualTo(HealthStatus.YELLOW);
    assertThat(health.listProblems())
        .singleElement()
        .asString()
        .contains("node [" + node.getId() + "] has a nearly full disk");
  }

  @Test
  void fullVoterThatTheMajorityNeedsRefusesWrites() {
    List<SimulatedNode> followers = selectMajority(false);
    limitUsableSpace(followers.getFirst(), MIN_USABLE_BYTES / 2);
    assertThat(getStatus(fixture.write("hot", "saved", SOURCE))).isEqualTo(200);

    followers.getLast().kill();
    cluster.runFor(SETTLE_DURATION);

    assertThat(getStatus(fixture.write("hot", "refused", SOURCE))).isEqualTo(429);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void fullDiskRefusesWritesUntilTheConsumerCatchesUpOrIsDeleted(
      boolean isLeader, boolean deletesConsumer) {
    Topic audit = fixture.createConsumer("audit", Origin.CLIENT);
    audit.setReachable(false);
    for (SimulatedNode node : selectMajority(isLeader)) {
      node.getDisk().setCapacity(node.getDisk().getUsedBytes() + 4 * MIN_USABLE_BYTES);
    }
    List<String> savedKeys = new ArrayList<>();
    WriteResult result = fixture.write("hot", "k0", SOURCE);
    while (getStatus(result) == 200 && savedKeys.size() < 2000) {
      savedKeys.add("k" + savedKeys.size());
      cluster.runFor(Duration.ofMillis(50));
      result = fixture.write("hot", "k" + savedKeys.size(), SOURCE);
    }
    assertRefusalNamesTheConsumer(result);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    Predicate<ClusterHealth> hasStarted =
        health ->
            health.metadataProblem() == null && health.countCopies(ShardHealth.State.STARTED) == 3;
    assertThat(
            cluster.await(fixture.getProcess().getHealth().awaitHealth(INDEX, hasStarted, TIMEOUT)))
        .matches(hasStarted)
        .extracting(ClusterHealth::getStatus)
        .isEqualTo(HealthStatus.YELLOW);
    cluster.runFor(SETTLE_DURATION);
    assertRefusalNamesTheConsumer(fixture.write("hot", "refused", SOURCE));
    if (deletesConsumer) {
      cluster.await(fixture.getProcess().getFeed().deleteConsumer("audit", TIMEOUT));
    } else {
      audit.setReachable(true);
    }
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(fixture.readField(audit, "idempotency_key"))
        .isEqualTo(deletesConsumer ? List.of() : savedKeys);
    assertThat(getStatus(fixture.write("hot", "refused", SOURCE))).isEqualTo(200);
  }

  /** Shrinks the free space of {@code node}, as a file of another program would. */
  private void limitUsableSpace(SimulatedNode node, long expectedBytes) {
    long capacity = node.getDisk().getUsedBytes() + 8 * MIN_USABLE_BYTES;
    node.getDisk().setCapacity(capacity);
    cluster.runFor(Duration.ofSeconds(3));
    node.getDisk().setCapacity(capacity - node.getLogStore().getUsableBytes() + expectedBytes);
    cluster.runFor(Duration.ofSeconds(3));
  }

  @Test
  void fullDiskErrorOmitsAConsumerThatHoldsASmallLog() {
    fixture.createConsumer("audit", Origin.CLIENT).setReachable(false);
    fixture.saveDocuments("d", 1, "{}");
    selectMajority(false).forEach(node -> limitUsableSpace(node, MIN_USABLE_BYTES / 2));

    WriteResult result = fixture.write("hot", "refused", SOURCE);

    assertThat(((WriteOutcome.Refused) result.outcome()).reason())
        .contains("check the other files")
        .doesNotContain("audit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rolloverReportsThatItWaitsForDiskSpace(boolean isLeader) {
    fixture.saveDocuments("d", 10, "{}");
    SimulatedNode node = selectNode(isLeader);
    limitUsableSpace(node, 3 * MIN_USABLE_BYTES / 2);
    TaskService tasks = fixture.getProcess().getTasks();
    String taskId =
        cluster.await(tasks.startRollover(INDEX, SimulatedCluster.parseJson("{}"), TIMEOUT)).id();

    Task waiting = cluster.await(tasks.awaitTask(taskId, Duration.ofSeconds(10)));
    assertThat(waiting.progress().phase()).isEqualTo("waiting_for_disk_space");

    node.getDisk().setCapacity(node.getDisk().getUsedBytes() + 100 * MIN_USABLE_BYTES);
    assertThat(cluster.await(tasks.awaitTask(taskId, TIMEOUT)).progress().phase())
        .isEqualTo("done");
  }

  private static void assertRefusalNamesTheConsumer(WriteResult result) {
    assertThat(getStatus(result)).isEqualTo(429);
    assertThat(((WriteOutcome.Refused) result.outcome()).reason()).contains("consumer [audit]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedFsyncStopsTheNodeAndLosesNoWrite(boolean isLeader) {
    EditWorkload workload = EditWorkload.start(cluster, INDEX);
    workload.awaitMoreEdits(20);
    SimulatedNode node = selectNode(isLeader);
    node.getRuntime().setFatalErrorHandler((_, _) -> node.getRuntime().crash());

    node.getDisk().failNextForce();
    cluster.getScheduler().runUntil(() -> !node.isRunning());
    node.kill();
    workload.awaitMoreEdits(20);
    node.start();
    cluster.awaitStatus(HealthStatus.GREEN);
    cluster.getNodes().stream()
        .filter(other -> !other.equals(node))
        .findFirst()
        .orElseThrow()
        .kill();

    workload.awaitMoreEdits(20);
    workload.stopAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowDiskHoldsABoundedBacklogAndDelaysNoWrite(boolean isLeader) {
    SimulatedNode slow = selectNode(isLeader);
    slow.getRuntime().setMaxPoolDelay(WorkerPool.LOG, Duration.ofMinutes(5));

    fixture.saveDocuments("d", 500, SOURCE);

    long lastIndex = slow.getLogStore().getGroups().get(shard).getLastIndex();
    assertThat(lastIndex).as("entries that the slow node holds").isLessThan(100);
    slow.getRuntime().setMaxPoolDelay(WorkerPool.LOG, Duration.ofMillis(1));
    cluster.runFor(Duration.ofMinutes(6));
    assertThat(fixture.describeHistory(slow, shard)).hasSize(500);
  }

  @Test
  void followerFindsDamageInOldHistoryBeforeItHoldsTheLastCopy() {
    Topic audit = fixture.createConsumer("audit", Origin.CLIENT);
    audit.setReachable(false);
    fixture.saveDocuments("d", 100, SOURCE);
    SimulatedNode damaged = selectNode(false);
    SimulatedDisk disk = damaged.getDisk();
    cluster.runFor(SETTLE_DURATION);
    disk.listAllFiles().stream()
        .filter(
            path -> path.startsWith(Path.of("/data/log/segments")) && disk.getFileSize(path) > 0)
        .forEach(path -> disk.flipBit(path, 8 * disk.getFileSize(path) / 2));

    cluster.runFor(Duration.ofMinutes(2));

    assertThat(damaged.getLogStore().getGroups().get(shard).getReplicaId().number()).isPositive();
    assertThat(fixture.describeHistory(damaged, shard))
        .filteredOn(event -> event.contains("CLIENT"))
        .hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rolloverThatWaitsForDiskSpaceReleasesTheLog(boolean isLeader) {
    fixture.saveDocuments("d", 10, "{}");
    SimulatedNode node = selectNode(isLeader);
    // The disk must become low after the build has begun, and before it ends.
    node.getRuntime().setMaxPoolDelay(WorkerPool.INDEXING, Duration.ofSeconds(30));
    CompletableFuture<Task> rollover =
        fixture
            .getProcess()
            .getTasks()
            .startRollover(INDEX, SimulatedCluster.parseJson("{}"), TIMEOUT);
    cluster.runFor(SETTLE_DURATION);
    limitUsableSpace(node, 7 * MIN_USABLE_BYTES / 5);
    node.getRuntime().setMaxPoolDelay(WorkerPool.INDEXING, Duration.ofMillis(1));
    cluster.runFor(Duration.ofSeconds(35));
    fixture.saveDocuments("e", 20, "{}");
    long lastIndex = node.getLogStore().getGroups().get(shard).getLastIndex();

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(node.getLogStore().getGroups().get(shard).getFirstIndex())
        .isGreaterThan(lastIndex - 10);
    node.getDisk().removeCapacityLimit();
    fixture.finishTask(rollover);
    assertThat(cluster.await(TestSearches.countDocuments(node.getProcess(), INDEX))).isEqualTo(30);
  }
}
