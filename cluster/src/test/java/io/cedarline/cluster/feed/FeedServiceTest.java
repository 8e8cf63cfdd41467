package io.cedarline.cluster.feed;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.backup.RestoreSpec;
import io.cedarline.cluster.feed.ConsumerStatus.State;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
import io.cedarline.feed.ShardLag;
import io.cedarline.feed.SinkConfig;
import io.cedarline.feed.pull.PullRequest;
import io.cedarline.feed.pull.PullResult;
import io.cedarline.feed.simulation.SimulatedSink;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.Task;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The feed on whole simulated nodes, with real consensus, metadata and routing. */
class FeedServiceTest {
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(5);
  private static final String INDEX = "listings";

  private SimulatedCluster cluster;
  private int writeCount;

  private void startCluster(int nodeCount, String indexSettings) {
    cluster = SimulatedCluster.start(1, nodeCount);
    cluster.createIndex(INDEX, "{\"settings\":{" + indexSettings + "}}");
  }

  private FeedService getFeed() {
    return cluster.getAnyProcess().getFeed();
  }

  private static ConsumerSpec createPushSpec(String name, Origin origin) {
    SinkConfig sink = new SinkConfig("http://127.0.0.1", name);
    return new ConsumerSpec(name, INDEX, List.of(origin), ConsumerStart.NOW, false, sink);
  }

  private void createPushConsumer(String name, Origin origin) {
    cluster.await(getFeed().createConsumer(createPushSpec(name, origin), TIMEOUT));
  }

  private void createPullConsumer(String name) {
    ConsumerSpec spec =
        new ConsumerSpec(name, INDEX, List.of(Origin.CLIENT), ConsumerStart.NOW, false, null);
    cluster.await(getFeed().createConsumer(spec, TIMEOUT));
  }

  private PullResult readAudit(String cursor, int maxEventCount) {
    return cluster.await(
        getFeed().readEvents("audit", new PullRequest(cursor, null, maxEventCount, Duration.ZERO)));
  }

  private void redirectPricing(String topic) {
    cluster.await(getFeed().setSink("pricing", new SinkConfig("http://127.0.0.1", topic), TIMEOUT));
  }

  private ConsumerStatus getPricingStatus() {
    return cluster.await(getFeed().getStatus("pricing"));
  }

  private List<SimulatedNode.Backup> copyDisks() {
    cluster.runFor(SETTLE_DURATION);
    return cluster.getNodes().stream().map(SimulatedNode::createBackup).toList();
  }

  private void startFromDisks(List<SimulatedNode.Backup> backups) {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    for (int i = 0; i < backups.size(); i++) {
      cluster.getNode(i).restoreBackup(backups.get(i));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.awaitStartup();
  }

  private void restartFirstLeader() {
    SimulatedNode leader = cluster.awaitLeader(getRoutes().getFirst().shardId());
    leader.kill();
    leader.start();
    cluster.awaitStartup();
  }

  private void writeDocuments(int count) {
    ClusterNode node = cluster.getAnyProcess();
    for (int i = 0; i < count; i++) {
      String id = "L" + writeCount++;
      CompletableFuture<Integer> status =
          TestDocuments.write(node, TestDocuments.createIndexItem(INDEX, id, "{}", null))
              .thenApply(TestDocuments::getStatus);
      assertThat(cluster.await(status)).isEqualTo(200);
    }
  }

  private List<JsonNode> awaitTopicEvents(String topic) {
    cluster.runFor(SETTLE_DURATION);
    return cluster.getSink().getTopic(topic).getEvents();
  }

  private void reshardIndex(int shardCount) {
    Task task =
        cluster.await(cluster.getAnyProcess().getTasks().startReshard(INDEX, shardCount, TIMEOUT));
    assertThat(cluster.await(cluster.getAnyProcess().getTasks().awaitTask(task.id(), TIMEOUT)))
        .matches(Task::isCompleted);
  }

  private List<ShardRoute> getRoutes() {
    return cluster.getState().getRoutes(cluster.getState().indices().get(INDEX).uuid());
  }

  @Test
  void unpausedConsumerSendsNoRequestUntilItsRestoreFinishes() {
    cluster = SimulatedCluster.start(1, 3);
    var definition = new RestoreSpec.Definition("{}", "{}");
    var spec = new RestoreSpec(INDEX, definition, List.of(), 0, 0, 0, null, null);
    cluster.await(cluster.getAnyProcess().getBackups().beginRestore(spec));
    createPushConsumer("pricing", Origin.CLIENT);
    cluster.runFor(SETTLE_DURATION);
    assertThat(cluster.getSink().getTopic("pricing").getRequests()).isEmpty();

    cluster.await(
        cluster
            .getAnyProcess()
            .getBackups()
            .finishRestore(cluster.getState().indices().get(INDEX).uuid()));
    writeDocuments(5);
    assertThat(awaitTopicEvents("pricing")).hasSize(5);
  }

  @Test
  void creationFinishesWhenItsCoordinatorDiesAfterTheMetadataCommit() {
    startCluster(3, "\"number_of_shards\":4");
    SimulatedNode metadataLeader = cluster.awaitLeader(ShardId.METADATA);
    SimulatedNode coordinator =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(metadataLeader))
            .findFirst()
            .orElseThrow();
    CompletableFuture<Boolean> creation =
        coordinator
            .getProcess()
            .getFeed()
            .createConsumer(createPushSpec("pricing", Origin.CLIENT), TIMEOUT);
    cluster
        .getScheduler()
        .runUntil(
            () -> !metadataLeader.getProcess().getMetadata().getState().consumers().isEmpty());
    coordinator.kill();
    cluster.runFor(SETTLE_DURATION);

    assertThat(creation).isNotDone();
    assertThat(cluster.await(getFeed().getStatus("pricing")).state()).isEqualTo(State.RUNNING);
    writeDocuments(20);
    assertThat(awaitTopicEvents("pricing")).hasSize(20);
  }

  @Test
  void creationIsNotConfirmedWhileAShardIsDown() {
    startCluster(3, "\"number_of_shards\":3,\"number_of_replicas\":0");
    SimulatedNode failedNode = cluster.awaitLeader(getRoutes().getFirst().shardId());
    failedNode.kill();
    ConsumerSpec spec = createPushSpec("pricing", Origin.CLIENT);
    assertThatThrownBy(() -> cluster.await(getFeed().createConsumer(spec, SETTLE_DURATION)))
        .hasMessageContaining("not yet logged by every shard");
    assertThat(cluster.await(getFeed().getStatus("pricing")).lag()).isNull();

    failedNode.start();
    cluster.awaitStartup();
    createPushConsumer("pricing", Origin.CLIENT);
    writeDocuments(20);
    assertThat(awaitTopicEvents("pricing")).hasSize(20);
  }

  @Test
  void commitSurvivesTheLossOfPowerOnAllNodesAndASplit() {
    startCluster(3, "\"number_of_shards\":2,\"feed.retention_bytes\":\"0b\"");
    createPullConsumer("audit");
    writeDocuments(50);
    PullResult first = cluster.await(getFeed().readEvents("audit", createRead(20)));
    reshardIndex(4);
    cluster.await(getFeed().commitCursor("audit", first.cursor(), TIMEOUT));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.awaitStartup();
    writeDocuments(10);
    cluster.runFor(SETTLE_DURATION);

    PullResult rest = cluster.await(getFeed().readEvents("audit", createRead(1000)));
    assertThat(rest.events()).hasSize(40).doesNotContainAnyElementsOf(first.events());
  }

  private static PullRequest createRead(int maxEventCount) {
    return new PullRequest(null, null, maxEventCount, Duration.ZERO);
  }

  @Test
  void laggingConsumerGetsEachSplitMarkerOnceAndDefaultConsumersGetNone() {
    startCluster(3, "\"number_of_shards\":2,\"feed.retention_bytes\":\"0b\"");
    writeDocuments(30);
    createPushConsumer("pricing", Origin.CLIENT);
    createPushConsumer("mirror", Origin.RESHARD);
    cluster.getSink().getTopic("mirror").setReachable(false);
    reshardIndex(4);
    reshardIndex(8);
    cluster.getSink().getTopic("mirror").setReachable(true);

    List<JsonNode> events = awaitTopicEvents("mirror");
    assertThat(events)
        .filteredOn(event -> event.get("op").asText().equals("marker"))
        .hasSize(2 + 4);
    assertThat(events).filteredOn(event -> event.get("op").asText().equals("copy")).hasSize(2 * 30);
    assertThat(events).extracting(event -> event.get("event_id")).doesNotHaveDuplicates();
    assertThat(awaitTopicEvents("pricing")).isEmpty();
  }

  @Test
  void sinkBelowTheTrimFloorFailsTheConsumer() {
    startCluster(3, "\"number_of_shards\":1,\"feed.retention_bytes\":\"0b\"");
    createPushConsumer("pricing", Origin.CLIENT);
    writeDocuments(30);
    cluster.runFor(Duration.ofMinutes(1));
    cluster
        .getSink()
        .getTopic("pricing")
        .restore(
            cluster.getState().consumers().get("pricing").toFeedId(),
            RangePositions.of(HashRange.ALL, 1));
    writeDocuments(1);

    assertThat(awaitTopicEvents("pricing")).isEmpty();
    ConsumerStatus status = cluster.await(getFeed().getStatus("pricing"));
    assertThat(status.state()).isEqualTo(State.FAILED);
    assertThat(status.lastError()).contains("retains events only from");
  }

  @Test
  void sinkAheadOfRestoredDisksIsRefusedEvenIfItFirstAnswersALaterLeader() {
    startCluster(3, "\"number_of_shards\":1");
    createPushConsumer("pricing", Origin.CLIENT);
    writeDocuments(5);
    List<SimulatedNode.Backup> backups = copyDisks();
    writeDocuments(10);
    assertThat(awaitTopicEvents("pricing")).hasSize(15);

    cluster.getSink().getTopic("pricing").setReachable(false);
    startFromDisks(backups);
    writeDocuments(30);
    restartFirstLeader();
    reshardIndex(2);
    cluster.getSink().getTopic("pricing").setReachable(true);

    assertThat(awaitTopicEvents("pricing")).hasSize(15);
    assertThat(cluster.await(getFeed().getStatus("pricing")).lastError())
        .contains("at sequence number 15", "can have sent, at 5");
  }

  @Test
  void sinkBeyondTheLogStaysRefusedAfterAPowerLossAndASplitUntilItIsReplaced() {
    startCluster(3, "\"number_of_shards\":1,\"feed.retention_bytes\":\"0b\"");
    createPushConsumer("pricing", Origin.CLIENT);
    cluster
        .getSink()
        .getTopic("pricing")
        .setCursor(
            cluster.getState().consumers().get("pricing").toFeedId(),
            RangePositions.of(HashRange.ALL, 10));
    cluster.runFor(SETTLE_DURATION);
    writeDocuments(30);
    cluster.runFor(Duration.ofMinutes(1));

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.awaitStartup();
    reshardIndex(2);

    assertThat(awaitTopicEvents("pricing")).isEmpty();
    ConsumerStatus status = cluster.await(getFeed().getStatus("pricing"));
    assertThat(status.state()).isEqualTo(State.FAILED);
    assertThat(status.lag().eventCount()).isEqualTo(30);

    cluster.await(
        getFeed().setSink("pricing", new SinkConfig("http://127.0.0.1", "empty"), TIMEOUT));
    assertThat(awaitTopicEvents("empty")).hasSize(30);
    assertThat(cluster.await(getFeed().getStatus("pricing")).state()).isEqualTo(State.RUNNING);
  }

  @Test
  void copyOfASinkWithLostEventsIsRefusedAfterTheShardHasPassedItsCursor() {
    startCluster(3, "\"number_of_shards\":1");
    createPushConsumer("pricing", Origin.CLIENT);
    writeDocuments(5);
    List<SimulatedNode.Backup> backups = copyDisks();
    SimulatedSink sink = cluster.getSink();
    sink.getTopic("valid").copyFrom(sink.getTopic("pricing"));
    writeDocuments(10);
    assertThat(awaitTopicEvents("pricing")).hasSize(15);
    sink.getTopic("renamed").copyFrom(sink.getTopic("pricing"));
    startFromDisks(backups);
    redirectPricing("empty");
    writeDocuments(30);
    reshardIndex(2);
    assertThat(awaitTopicEvents("empty")).hasSize(35);

    redirectPricing("renamed");
    assertThat(awaitTopicEvents("renamed")).hasSize(15);
    assertThat(getPricingStatus().state()).isEqualTo(State.FAILED);

    redirectPricing("valid");
    assertThat(awaitTopicEvents("valid")).hasSize(35);
  }

  @Test
  void cursorWithoutATokenIsAcceptedOnlyAtItsAdoptedPosition() {
    startCluster(3, "\"number_of_shards\":1");
    SimulatedSink.Topic topic = cluster.getSink().getTopic("pricing");
    createPushConsumer("pricing", Origin.CLIENT);
    writeDocuments(5);
    assertThat(awaitTopicEvents("pricing")).hasSize(5);
    topic.setStoresTokens(false);
    cluster.getSink().getTopic("valid").copyFrom(topic);
    cluster.runFor(SETTLE_DURATION);
    assertThat(getPricingStatus().state()).isEqualTo(State.FAILED);
    assertThat(getPricingStatus().lastError()).contains("returns no [tokens]");

    topic.setStoresTokens(true);
    writeDocuments(10);
    assertThat(awaitTopicEvents("pricing")).hasSize(5);
    assertThat(getPricingStatus().lastError()).contains("/_feed/pricing/_resolve?action=adopt");
    cluster.await(getFeed().resolveCursors("pricing", Action.ADOPT, null, TIMEOUT));
    createPushConsumer("pricing", Origin.CLIENT);
    assertThat(awaitTopicEvents("pricing")).hasSize(15);
    restartFirstLeader();

    SimulatedSink.Topic edited = cluster.getSink().getTopic("edited");
    edited.setCursor(getPricingStatus().config().toFeedId(), RangePositions.of(HashRange.ALL, 8));
    edited.setStoresTokens(true);
    redirectPricing("edited");
    assertThat(awaitTopicEvents("edited")).isEmpty();
    assertThat(getPricingStatus().lastError()).contains("lacks the token");

    SimulatedSink.Topic copy = cluster.getSink().getTopic("copy");
    copy.copyFrom(topic);
    copy.editCursor(getPricingStatus().config().toFeedId(), RangePositions.of(HashRange.ALL, 12));
    redirectPricing("copy");
    assertThat(awaitTopicEvents("copy")).hasSize(15);

    redirectPricing("valid");
    assertThat(awaitTopicEvents("valid")).hasSize(15);
  }

  private void answerOneRequest(SimulatedSink.Topic topic) {
    int requestCount = topic.getRequests().size();
    topic.setReachable(true);
    cluster.getScheduler().runUntil(() -> topic.getRequests().size() > requestCount);
    topic.setReachable(false);
    cluster.runFor(SETTLE_DURATION);
  }

  @Test
  void acceptedRefillHoldsItsHistoryThroughAFailoverAndASplit() {
    startCluster(3, "\"number_of_shards\":1,\"feed.retention_bytes\":\"0b\"");
    createPushConsumer("pricing", Origin.CLIENT);
    createPullConsumer("audit");
    writeDocuments(30);
    assertThat(awaitTopicEvents("pricing")).hasSize(30);
    SimulatedSink.Topic topic = cluster.getSink().getTopic("pricing");

    topic.restore(getPricingStatus().config().toFeedId(), RangePositions.EMPTY);
    answerOneRequest(topic);
    cluster.await(getFeed().deleteConsumer("audit", TIMEOUT));
    restartFirstLeader();
    reshardIndex(2);
    writeDocuments(10);
    cluster.runFor(Duration.ofSeconds(20));
    topic.setReachable(true);

    assertThat(awaitTopicEvents("pricing")).hasSize(40).doesNotHaveDuplicates();
    cluster.runFor(SETTLE_DURATION);
    assertThat(getPricingStatus().lag()).isEqualTo(ShardLag.NONE);
  }

  private void assertCursorIsRefused(String cursor) {
    assertThatThrownBy(() -> readAudit(cursor, 1000)).hasMessageContaining("has lost");
    assertThatThrownBy(() -> cluster.await(getFeed().commitCursor("audit", cursor, TIMEOUT)))
        .hasMessageContaining("has lost");
  }

  @Test
  void pullCursorAfterLostEventsStaysRefusedAndOneBeforeThemContinues() {
    startCluster(3, "\"number_of_shards\":1");
    createPullConsumer("audit");
    writeDocuments(5);
    List<SimulatedNode.Backup> backups = copyDisks();
    writeDocuments(5);
    String validCursor = readAudit(null, 5).cursor();
    String sameTermCursor = readAudit(validCursor, 1).cursor();
    restartFirstLeader();
    writeDocuments(5);
    String laterTermCursor = readAudit(sameTermCursor, 1000).cursor();

    startFromDisks(backups);
    writeDocuments(30);
    List.of(sameTermCursor, laterTermCursor).forEach(this::assertCursorIsRefused);
    restartFirstLeader();
    reshardIndex(2);
    List.of(sameTermCursor, laterTermCursor).forEach(this::assertCursorIsRefused);

    PullResult page = readAudit(validCursor, 1000);
    assertThat(page.events()).hasSize(30);
    assertThat(readAudit(null, 1000).events()).hasSize(35);
    cluster.await(getFeed().commitCursor("audit", page.cursor(), TIMEOUT));
    assertThat(readAudit(null, 1000).events()).isEmpty();
  }

  @Test
  void refusedSinkStaysRefusedWhenTheConsumerReturnsToItUntilItIsCorrected() {
    startCluster(3, "\"number_of_shards\":1");
    createPushConsumer("pricing", Origin.CLIENT);
    List<SimulatedNode.Backup> backups = copyDisks();
    writeDocuments(10);
    assertThat(awaitTopicEvents("pricing")).hasSize(10);
    startFromDisks(backups);
    writeDocuments(30);
    cluster.runFor(SETTLE_DURATION);
    redirectPricing("empty");
    assertThat(awaitTopicEvents("empty")).hasSize(30);
    restartFirstLeader();
    reshardIndex(2);

    redirectPricing("pricing");
    assertThat(awaitTopicEvents("pricing")).hasSize(10);
    assertThat(getPricingStatus().lastError()).contains("number 10,", "lacks the token");

    SimulatedSink.Topic topic = cluster.getSink().getTopic("pricing");
    topic.restore(getPricingStatus().config().toFeedId(), RangePositions.EMPTY);
    assertThat(awaitTopicEvents("pricing")).hasSize(30);
    assertThat(getPricingStatus().state()).isEqualTo(State.RUNNING);
  }

  @Test
  void unconfirmedShardsAddNothingToTheLag() {
    startCluster(3, "\"number_of_shards\":4");
    writeDocuments(20);
    SinkConfig sink = new SinkConfig("http://127.0.0.1", "pricing");
    ConsumerSpec spec =
        new ConsumerSpec(
            "pricing", INDEX, List.of(Origin.CLIENT), ConsumerStart.SNAPSHOT, false, sink);
    cluster.await(getFeed().createConsumer(spec, TIMEOUT));
    awaitTopicEvents("pricing");
    cluster.getSink().getTopic("empty").setReachable(false);

    redirectPricing("empty");

    assertThat(getPricingStatus().lag()).matches(lag -> lag.eventCount() == 1 && lag.estimated());
  }

  @Test
  void statusReportsNoCompleteSinkBeforeTheNewSinkHasEveryEvent() {
    startCluster(3, "\"number_of_shards\":1");
    writeDocuments(20);
    SinkConfig sink = new SinkConfig("http://127.0.0.1", "pricing");
    ConsumerSpec spec =
        new ConsumerSpec(
            "pricing", INDEX, List.of(Origin.CLIENT), ConsumerStart.SNAPSHOT, false, sink);
    cluster.await(getFeed().createConsumer(spec, TIMEOUT));
    assertThat(awaitTopicEvents("pricing")).hasSize(20);
    SimulatedSink.Topic topic = cluster.getSink().getTopic("empty");
    topic.setReachable(false);

    redirectPricing("empty");
    assertThat(getPricingStatus().lag()).matches(lag -> lag.eventCount() > 0 && lag.estimated());
    assertThat(getPricingStatus().snapshot().state()).isEqualTo(SnapshotStatus.State.DELIVERING);

    answerOneRequest(topic);
    assertThat(getPricingStatus().lag()).matches(lag -> lag.eventCount() == 20 && !lag.estimated());
    assertThat(getPricingStatus().snapshot().state()).isEqualTo(SnapshotStatus.State.DELIVERING);

    topic.setReachable(true);
    assertThat(awaitTopicEvents("empty")).hasSize(20);
    assertThat(getPricingStatus().lag().eventCount()).isZero();
    assertThat(getPricingStatus().snapshot()).isEqualTo(SnapshotStatus.COMPLETED);
  }
}
