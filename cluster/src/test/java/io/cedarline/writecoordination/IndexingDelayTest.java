package io.cedarline.writecoordination;

import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.ClusterNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shardhost.write.WriteQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Indexing is so slow that a leader cannot admit the next bulk within one attempt. */
class IndexingDelayTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
  private ClusterNode coordinator = cluster.getProcess(0);

  IndexingDelayTest() {
    cluster.createIndex("items", 1);
    writeDocuments("first", Duration.ofSeconds(10));
    cluster.runFor(Duration.ofSeconds(3));
  }

  private static List<WriteItem> createLargeItems(String prefix, int count) {
    String source = "{" + " ".repeat(100_000) + "}";
    return IntStream.range(0, count)
        .mapToObj(i -> createIndexItem("items", prefix + i, source, null))
        .toList();
  }

  private List<WriteResult> writeDocuments(String prefix, Duration timeout) {
    return writeItems(createLargeItems(prefix, 4), timeout);
  }

  private List<WriteResult> writeItems(List<WriteItem> items, Duration timeout) {
    return cluster.await(startWrite(items, timeout));
  }

  private CompletableFuture<List<WriteResult>> startWrite(List<WriteItem> items, Duration timeout) {
    return coordinator
        .getDocuments()
        .writeBulk(
            items, null, RefreshPolicy.NONE, timeout, TestDocuments.NO_CREDENTIAL_CHECK, _ -> {});
  }

  private List<WriteResult> writeWithSlowIndexing(Duration timeout) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().setServiceTime(WorkerPool.INDEXING, Duration.ofSeconds(3));
    }
    return IntStream.range(0, 8)
        .mapToObj(i -> writeDocuments("bulk" + i + "-", timeout))
        .flatMap(List::stream)
        .toList();
  }

  @Test
  void bulkIsDelayedWithinItsTimeout() {
    assertThat(writeWithSlowIndexing(Duration.ofSeconds(30)))
        .allMatch(
            result -> result.outcome() instanceof WriteOutcome.Saved saved && saved.version() == 1);
  }

  @Test
  void singleEditIsAdmittedWhileAnExpiryStepWaits() {
    cluster.createIndex(
        "offers",
        """
        {"settings": {"number_of_shards": 1, "expiry.field": "expires", "expiry.interval": "1s"},
         "mappings": {"properties": {"expires": {"type": "date"}}}}
        """);
    long nowMillis = cluster.getNode(0).getRuntime().getClock().getEpochMillis();
    writeItems(
        IntStream.range(0, 60)
            .mapToObj(
                i ->
                    createIndexItem(
                        "offers", "e" + i, "{\"expires\": " + (nowMillis + 1000L * i) + "}", null))
            .toList(),
        Duration.ofSeconds(10));
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().setServiceTime(WorkerPool.INDEXING, Duration.ofSeconds(3));
    }
    List<CompletableFuture<WriteResult>> edits = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      String source = "{" + " ".repeat(150_000) + "}";
      var _ =
          startWrite(
              List.of(
                  createIndexItem("offers", "a" + i, source, null),
                  createIndexItem("offers", "b" + i, source, null)),
              Duration.ofSeconds(3));
      edits.add(
          TestDocuments.write(coordinator, createIndexItem("offers", "single" + i, "{}", null)));
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(edits)
        .map(edit -> cluster.await(edit).outcome())
        .filteredOn(outcome -> !(outcome instanceof WriteOutcome.Saved))
        .isEmpty();
  }

  /** Writes 40 documents that need an analysis, of which an entry holds two. */
  private List<WriteResult> writeWithSlowAnalysis(Duration analysisDuration) {
    cluster.createIndex(
        "texts",
        "{\"mappings\": {\"properties\": {\"text\": {\"type\": \"text\", \"analyzer\":"
            + " \"keyword\"}}}}");
    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().setServiceTime(WorkerPool.ANALYSIS, analysisDuration);
      node.getRuntime().setServiceTime(WorkerPool.INDEXING, Duration.ofSeconds(3));
    }
    String source = "{\"text\": \"" + "x".repeat(30_000) + "\"" + " ".repeat(270_000) + "}";
    return writeItems(
        IntStream.range(0, 40)
            .mapToObj(i -> createIndexItem("texts", "d" + i, source, null))
            .toList(),
        Duration.ofSeconds(10));
  }

  private void assertExactlyTheReportedItemsAreSaved(List<WriteResult> results) {
    assertThat(results)
        .allSatisfy(
            result -> {
              var read =
                  cluster.await(
                      TestDocuments.getDocument(
                          cluster.getProcess(0), result.indexName(), result.documentId()));
              assertThat(read.document() != null)
                  .as("%s", result)
                  .isEqualTo(TestDocuments.getStatus(result) == 200);
            });
  }

  @Test
  void bulkThatOutlastsAnAttemptGetsDefiniteOutcomes() {
    List<WriteResult> results = writeWithSlowAnalysis(Duration.ofMillis(900));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(results).map(TestDocuments::getStatus).containsOnly(200, 429);
    assertExactlyTheReportedItemsAreSaved(results);
  }

  @Test
  void itemsThatAnUnansweredAttemptHasSavedGetTheirOutcome() {
    writeWithSlowIndexing(Duration.ofSeconds(30));
    cluster.runFor(Duration.ofSeconds(30));
    UUID indexUuid = cluster.getState().indices().get("items").uuid();
    SimulatedNode leader =
        cluster.awaitLeader(cluster.getState().getRoutes(indexUuid).getFirst().shardId());
    coordinator = cluster.getProcess(leader == cluster.getNode(0) ? 1 : 0);
    AtomicBoolean isLost = new AtomicBoolean();
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.rpcName().equals("document.write")
                    && packet.isResponse()
                    && !isLost.getAndSet(true));

    var write = startWrite(createLargeItems("lost", 2), Duration.ofSeconds(7));
    // These bulks keep the window closed for the resend, which follows after 3 s.
    cluster.runFor(Duration.ofMillis(100));
    for (int i = 0; i < 60; i++) {
      var _ = startWrite(createLargeItems("other" + i + "-", 4), Duration.ofSeconds(3));
      cluster.runFor(Duration.ofMillis(100));
    }
    List<WriteResult> results = cluster.await(write);

    assertThat(isLost).isTrue();
    assertThat(results).map(TestDocuments::getStatus).containsOnly(200);
  }

  @Test
  void uncertainAttemptIsSentAgainAndNeverCalledRefused() {
    PendingWrite write = new PendingWrite(createIndexItem("items", "a", "{}", null));
    WriteOutcome refusal = new WriteOutcome.Refused(WriteQueue.INDEXING_BACKLOG, "backlog");
    write.complete(refusal, true);
    assertThat(write.awaitsIndexing()).isTrue();

    write.complete(refusal, false);
    assertThat(write.isOutcomeUnknown()).isTrue();

    write.fail(new CedarlineException(ErrorType.REJECTED, "no memory"), false);
    assertThat(write.isOutcomeUnknown()).isTrue();
    assertThat(write.awaitsIndexing()).isFalse();
  }

  @Test
  void bulkGetsADefinite429BeforeItsTimeout() {
    List<WriteResult> results = writeWithSlowIndexing(Duration.ofSeconds(3));

    assertThat(results).map(TestDocuments::getStatus).containsOnly(200, 429);
    long savedCount =
        results.stream().filter(result -> TestDocuments.getStatus(result) == 200).count();
    WriteResult next = writeDocuments("last", Duration.ofSeconds(30)).getFirst();
    assertThat(((WriteOutcome.Saved) next.outcome()).eventId().sequence())
        .isEqualTo(4 + savedCount);
  }
}
