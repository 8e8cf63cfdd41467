package io.cedarline.writecoordination;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static io.cedarline.cluster.simulation.TestDocuments.assertKeylessOutcomeUnknown;
import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static io.cedarline.cluster.simulation.TestDocuments.getDocument;
import static io.cedarline.cluster.simulation.TestDocuments.getStatus;
import static io.cedarline.cluster.simulation.TestDocuments.toRepetitions;
import static io.cedarline.cluster.simulation.TestDocuments.write;
import static io.cedarline.cluster.simulation.TestDocuments.writeBulk;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Futures;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteCoordinatorTest {
  private static final String SOURCE = "{\"price\": 1}";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private final IndexMetadata index = cluster.createIndex("items", 2);

  private ShardId findShard(String id) {
    return cluster
        .getState()
        .findRoute(index.uuid(), RoutingHash.compute(id))
        .orElseThrow()
        .shardId();
  }

  private List<SimulatedNode> getFollowers(String id) {
    SimulatedNode leader = cluster.awaitLeader(findShard(id));
    return cluster.getNodes().stream().filter(node -> node != leader).toList();
  }

  private static long getVersion(WriteResult result) {
    assertThat(result.outcome()).isInstanceOf(WriteOutcome.Saved.class);
    return ((WriteOutcome.Saved) result.outcome()).version();
  }

  private WriteResult awaitWrite(ClusterNode node, String id, String key) {
    return cluster.await(write(node, createIndexItem("items", id, SOURCE, key)));
  }

  @Test
  void badItemsFailAlone() {
    awaitWrite(cluster.getProcess(0), "first", null);
    List<WriteItem> items =
        List.of(
            createIndexItem("items", "a", SOURCE, null),
            createIndexItem("items", "x".repeat(513), SOURCE, null),
            createIndexItem("items", "\ud800", SOURCE, null),
            createIndexItem("items", "b", SOURCE, "k".repeat(256)),
            createIndexItem("Upper", "c", SOURCE, null),
            createIndexItem("items", "d", "{\"price\": \"free\"}", null),
            createIndexItem("items", "e", " ".repeat(5 << 20), null),
            new WriteItem("missing", "f", new Operation.Delete(), null, null),
            new WriteItem("items", null, new Operation.Delete(), null, null),
            createIndexItem("items", "a", SOURCE, null));

    List<WriteResult> results = cluster.await(writeBulk(cluster.getProcess(1), items, null));

    assertThat(results)
        .map(TestDocuments::getStatus)
        .containsExactly(200, 400, 400, 400, 400, 400, 413, 404, 400, 200);
    assertThat(getVersion(results.getLast())).isEqualTo(2);
    assertThat(cluster.getState().indices()).containsOnlyKeys("items");
  }

  @Test
  void concurrentFirstWritesCreateOneIndex() {
    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 9)
            .mapToObj(
                i ->
                    write(
                        cluster.getProcess(i % 3),
                        createIndexItem("fresh", "a", "{\"f" + i + "\": 1}", null)))
            .toList();

    assertThat(writes.stream().map(cluster::await).map(WriteCoordinatorTest::getVersion))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(cluster.getState().indices().get("fresh").definition().mappingsJson())
        .contains("f0", "f4", "f8");
  }

  @Test
  void retriedBulkGetsTheSameOutcomesAfterRegroupingAndASplit() {
    WriteItem anonymous = createIndexItem("items", null, SOURCE, null);
    WriteItem named = createIndexItem("items", "a", SOURCE, null);
    WriteItem other = createIndexItem("items", null, "{\"price\": 2}", null);
    List<WriteItem> items = List.of(anonymous, named, anonymous, named, other);
    List<WriteResult> first = cluster.await(writeBulk(cluster.getProcess(0), items, "key"));
    assertThat(first).map(WriteCoordinatorTest::getVersion).containsExactly(1L, 1L, 1L, 2L, 1L);
    cluster.await(cluster.getProcess(0).getRouter().splitShard(findShard("a"), TIMEOUT));

    List<WriteResult> retry =
        cluster.await(writeBulk(cluster.getProcess(1), List.of(other, named, named), "key"));

    assertThat(retry).isEqualTo(toRepetitions(List.of(first.get(4), first.get(1), first.get(3))));
    assertThat(cluster.await(writeBulk(cluster.getProcess(1), items, "key"))).isEqualTo(first);
  }

  @Test
  void reusedKeyIsRefusedAlsoWithoutAnId() {
    WriteResult first = awaitWrite(cluster.getProcess(0), null, "key");

    // Stored outcomes depend on the derivation: SHA-256 of 03 "key" and 17 zero bytes, as Base64.
    assertThat(first.documentId()).isEqualTo("ygsjy7CPdeNI6pjhj9aW");
    assertThat(awaitWrite(cluster.getProcess(1), null, "key")).isEqualTo(first);
    assertThat(
            getStatus(
                cluster.await(
                    write(cluster.getProcess(2), createIndexItem("items", null, "{}", "key")))))
        .isEqualTo(422);
  }

  @Test
  void requiredKeyRefusesKeylessWrites() {
    cluster.await(
        cluster
            .getProcess(0)
            .getIndices()
            .updateSettings("items", parseJson("{\"idempotency.required\": true}"), TIMEOUT));

    assertThat(getStatus(awaitWrite(cluster.getProcess(1), "a", null))).isEqualTo(400);
    assertThat(getStatus(awaitWrite(cluster.getProcess(1), "a", "key"))).isEqualTo(200);
  }

  @Test
  void keylessWriteIsAppliedOnceWhenItsLeaderDiesAfterTheCommit() {
    SimulatedNode leader = cluster.awaitLeader(findShard("a"));
    ClusterNode coordinator = getFollowers("a").getFirst().getProcess();
    cluster
        .getNetwork()
        .setDropFilter(packet -> packet.rpcName().equals("document.write") && packet.isResponse());
    CompletableFuture<WriteResult> pending =
        write(coordinator, createIndexItem("items", "a", "{}", null));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.await(getDocument(coordinator, "items", "a")).document()).isNotNull();

    leader.kill();
    cluster.getNetwork().heal();

    assertThat(getVersion(cluster.await(pending))).isEqualTo(1);
    assertThat(cluster.await(getDocument(coordinator, "items", "a")).document().version())
        .isEqualTo(1);
  }

  @Test
  void writeLeavesAFrozenLeaderAsSoonAsThereIsANewOne() {
    SimulatedNode frozen = cluster.awaitLeader(findShard("a"));
    ClusterNode coordinator = getFollowers("a").getFirst().getProcess();
    frozen.getRuntime().pause();

    CompletableFuture<WriteResult> pending =
        write(coordinator, createIndexItem("items", "a", "{}", null));
    cluster
        .getScheduler()
        .runUntil(() -> cluster.findLeader(findShard("a")).orElse(frozen) != frozen);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(getVersion(pending.resultNow())).isEqualTo(1);
    frozen.getRuntime().resume();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.await(getDocument(coordinator, "items", "a")).document().version())
        .isEqualTo(1);
  }

  @Test
  void appendedWriteWithoutQuorumGets504AndALaterOne503() {
    ClusterNode leader = cluster.awaitLeader(findShard("a")).getProcess();
    awaitWrite(leader, "a", null);
    List<SimulatedNode> followers = getFollowers("a");
    followers.forEach(SimulatedNode::kill);

    assertThat(getStatus(awaitWrite(leader, "a", "appended"))).isEqualTo(504);
    assertThat(getStatus(awaitWrite(leader, "refused", "refused"))).isEqualTo(503);
    assertThat(cluster.await(getDocument(leader, "items", "a")).failure().getType().status())
        .isEqualTo(503);

    followers.getFirst().start();
    assertThat(getVersion(awaitWrite(leader, "a", "appended"))).isEqualTo(2);
    assertThat(cluster.await(getDocument(leader, "items", "refused")))
        .isEqualTo(new GetResult("items", "refused", null, null, null));
  }

  @Test
  void unansweredKeylessWriteGets500WhenItsIndexIsDeleted() {
    ClusterNode coordinator = getFollowers("a").getFirst().getProcess();
    cluster
        .getNetwork()
        .setDropFilter(packet -> packet.rpcName().equals("document.write") && packet.isResponse());
    CompletableFuture<WriteResult> pending =
        write(coordinator, createIndexItem("items", "a", "{}", null));

    cluster.await(coordinator.getIndices().deleteIndices("items", false, TIMEOUT));

    assertKeylessOutcomeUnknown(cluster.await(pending));
  }

  @Test
  void timeoutsThrottleTheRetriesToAShardUntilItAnswersAgain() {
    ClusterNode coordinator = getFollowers("a").getFirst().getProcess();
    Supplier<List<Integer>> sendBurst =
        () ->
            cluster.await(
                Futures.collectAll(
                    IntStream.range(0, 100)
                        .mapToObj(
                            i ->
                                write(coordinator, createIndexItem("items", "a", "{}", "k" + i))
                                    .thenApply(TestDocuments::getStatus))
                        .toList()));
    cluster.getNetwork().setDropFilter(packet -> packet.rpcName().equals("document.write"));

    assertThat(sendBurst.get()).containsOnly(504);
    assertThat(sendBurst.get())
        .filteredOn(status -> status != 429)
        .hasSize(WriteThrottle.MIN_LIMIT);
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(sendBurst.get()).containsOnly(200);
  }

  @Test
  void writesToAStalledShardAreShedAndLeaveRoomForAnother() {
    String otherId =
        IntStream.range(0, 100)
            .mapToObj(i -> "b" + i)
            .filter(id -> !findShard(id).equals(findShard("a")))
            .findFirst()
            .orElseThrow();
    SimulatedNode stalledLeader = cluster.awaitLeader(findShard("a"));
    ClusterNode coordinator = cluster.awaitLeader(findShard(otherId)).getProcess();
    assertThat(coordinator).isNotSameAs(stalledLeader.getProcess());
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.rpcName().equals("document.write")
                    && packet.target().equals(stalledLeader.getId()));
    String largeSource = "{" + " ".repeat(100_000) + "}";

    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 20)
            .mapToObj(_ -> write(coordinator, createIndexItem("items", "a", largeSource, null)))
            .toList();

    assertThat(getStatus(writes.getLast().resultNow())).isEqualTo(429);
    assertThat(
            getStatus(
                cluster.await(
                    write(coordinator, createIndexItem("items", otherId, largeSource, null)))))
        .isEqualTo(200);
    cluster.getNetwork().heal();
    long savedCount =
        writes.stream().map(cluster::await).filter(result -> getStatus(result) == 200).count();
    assertThat(savedCount).isBetween(1L, 10L);
    assertThat(
            getVersion(
                cluster.await(
                    write(coordinator, createIndexItem("items", "a", largeSource, null)))))
        .isEqualTo(savedCount + 1);
  }

  @Test
  void multiGetBeyondTheResponseLimitFailsInsteadOfFillingTheHeap() {
    cluster.await(
        write(
            cluster.getProcess(0),
            createIndexItem("items", "a", "{" + " ".repeat(500_000) + "}", null)));
    List<GetItem> items = Collections.nCopies(250, new GetItem("items", "a"));
    DocumentCoordinator documents = cluster.getProcess(1).getDocuments();
    AtomicLong reservedBytes = new AtomicLong();
    assertThat(
            cluster.await(
                documents.getDocuments(items.subList(0, 20), TIMEOUT, reservedBytes::addAndGet)))
        .allMatch(result -> result.document() != null);
    assertThat(reservedBytes).hasValueGreaterThan(20 * 500_000);

    List<GetResult> results = cluster.await(documents.getDocuments(items, TIMEOUT, _ -> {}));

    assertThat(results.getFirst().failure().getType().status()).isEqualTo(413);
  }

  @Test
  void shardThatTimesOutFailsNoLargeGetOfAnotherShard() {
    String source = "{" + " ".repeat(500_000) + "}";
    SimulatedNode stalledLeader = cluster.awaitLeader(findShard("a"));
    String healthyId =
        IntStream.range(0, 100)
            .mapToObj(number -> "L" + number)
            .filter(id -> cluster.awaitLeader(findShard(id)) != stalledLeader)
            .findFirst()
            .orElseThrow();
    ClusterNode coordinator = cluster.awaitLeader(findShard(healthyId)).getProcess();
    cluster.await(write(coordinator, createIndexItem("items", healthyId, source, null)));
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.rpcName().equals("document.get")
                    && packet.sender().equals(stalledLeader.getId()));
    List<GetItem> items = List.of(new GetItem("items", "a"), new GetItem("items", healthyId));

    List<GetResult> results =
        cluster.await(
            coordinator.getDocuments().getDocuments(items, Duration.ofSeconds(1), _ -> {}));

    assertThat(results.getFirst().failure().getType().status()).isEqualTo(503);
    assertThat(results.getLast().failure()).isNull();
    assertThat(results.getLast().document().source()).hasSize(source.length());
  }

  @Test
  void unknownOutcomeGets500WithoutAClientKeyAnd504WithOne() {
    ClusterNode coordinator = getFollowers("a").getFirst().getProcess();
    cluster
        .getNetwork()
        .setDropFilter(packet -> packet.rpcName().equals("document.write") && packet.isResponse());
    List<WriteItem> items =
        List.of(
            createIndexItem("items", "a", "{}", null), createIndexItem("items", "a", "{}", "own"));

    assertKeylessOutcomeUnknown(awaitWrite(coordinator, "a", null));
    List<WriteResult> results = cluster.await(writeBulk(coordinator, items, null));
    assertThat(results).map(TestDocuments::getStatus).containsExactly(500, 504);
    assertKeylessOutcomeUnknown(results.getFirst());
    assertThat(cluster.await(writeBulk(coordinator, items, "header")))
        .map(TestDocuments::getStatus)
        .containsExactly(504, 504);
  }

  @Test
  void retryGetsTheOriginalResultAfterTheReplicaCountChanges() {
    List<WriteItem> items =
        List.of(
            createIndexItem("items", "a", SOURCE, null),
            new WriteItem("items", "absent", new Operation.Delete(), null, null));
    ClusterNode node = cluster.getProcess(0);
    List<WriteResult> originals = cluster.await(writeBulk(node, items, "key"));

    cluster.await(
        node.getIndices()
            .updateSettings("items", parseJson("{\"number_of_replicas\": 0}"), TIMEOUT));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.await(writeBulk(node, items, "key"))).isEqualTo(originals);
    assertThat(originals).map(TestDocuments::getStatus).containsExactly(200, 404);
  }
}
