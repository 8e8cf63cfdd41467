package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.guarantees.ByQueryFixture.BATCH_SIZE;
import static io.cedarline.cluster.guarantees.ByQueryFixture.formatId;
import static io.cedarline.cluster.guarantees.ByQueryFixture.parseQuotedJson;
import static io.cedarline.cluster.guarantees.GuaranteeFixture.INDEX;
import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.backup.BackupService;
import io.cedarline.cluster.backup.RestoreSpec;
import io.cedarline.cluster.byquery.BackupEntry;
import io.cedarline.cluster.byquery.ExportedTask;
import io.cedarline.cluster.byquery.ImportByQuery;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.metadata.index.AliasAction;
import io.cedarline.metadata.state.ByQueryState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.search.script.UpdateScript;
import io.cedarline.shard.backup.ExportCursor;
import io.cedarline.shard.backup.ExportPage;
import io.cedarline.shard.mutation.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a restore, a key finishes its task within the bounds of the first request, or changes
 * nothing.
 */
class ByQueryRestoreTest {
  private static final int DOCUMENT_COUNT = 40;
  private static final int MAX_DOCUMENT_COUNT = 30;
  private static final String QUERY = "{'match':{'title':'sofa'}}";
  private static final Operation INCREMENT =
      Operation.Update.ofScript(
          UpdateScript.encodeScript(parseQuotedJson("{'source':'ctx._source.likes += 1'}")),
          null,
          false,
          false);

  private final ByQueryFixture fixture = createFixture();
  private final SimulatedCluster cluster = fixture.cluster;

  /** When the task runs, in relation to the backup. */
  enum Overlap {
    ENDS_BEFORE,
    PAUSES,
    ENDS_DURING,
    SPANS,
    STARTS_DURING,
    INSIDE
  }

  private static ByQueryFixture createFixture() {
    ByQueryFixture fixture =
        new ByQueryFixture(
            SimulatedCluster.start(1, 1),
            "{'settings':{'number_of_shards':2,'number_of_replicas':0}}");
    fixture.saveDocuments(DOCUMENT_COUNT, _ -> "{'title':'sofa','likes':0}");
    fixture.key = "key";
    fixture.maxDocumentCount = MAX_DOCUMENT_COUNT;
    return fixture;
  }

  /** The steps of the commands {@code backup} and {@code restore} for one index. */
  private final class Backup {
    private final IndexMetadata source;
    private final List<byte[]> pages = new ArrayList<>();
    private final List<BackupEntry> entries;

    Backup(String name, Runnable afterPages) {
      source = cluster.getState().indices().get(name);
      List<ExportedTask> firstTasks = exportTasks();
      ExportCursor cursor = ExportCursor.startAt(new ShardId(source.uuid(), HashRange.ALL));
      while (cursor != null) {
        ExportPage page = cluster.await(fixture.getProcess().getBackups().exportPage(cursor));
        pages.add(page.rows());
        cursor = page.next();
      }
      afterPages.run();
      entries = BackupEntry.createEntries(firstTasks, exportTasks());
    }

    private List<ExportedTask> exportTasks() {
      return cluster.await(fixture.getProcess().getByQuery().exportTasks(source.name(), TIMEOUT));
    }

    UUID importPages(String name) {
      BackupService backups = fixture.getProcess().getBackups();
      RestoreSpec.Definition definition =
          new RestoreSpec.Definition(
              "{\"index.number_of_shards\":3,\"index.number_of_replicas\":0}",
              source.definition().mappingsJson());
      // The start is by the clock of the machine that takes the backup, which may be ahead.
      var origin =
          new IndexMetadata.RestoreSource(
              source.uuid(), source.findOriginalUuid(), Long.MAX_VALUE, true, null, 0);
      UUID uuid =
          cluster.await(
              backups.beginRestore(
                  new RestoreSpec(name, definition, List.of(), 0, 0, 0, null, origin)));
      pages.forEach(page -> cluster.await(backups.importPage(uuid, page)));
      return uuid;
    }

    List<ImportByQuery.Entry> listEntries(UUID uuid, Backup... backups) {
      Map<UUID, List<BackupEntry>> entriesByIndex =
          Arrays.stream(backups)
              .collect(Collectors.toMap(each -> each.source.uuid(), each -> each.entries));
      boolean renamed =
          !cluster.getState().findIndex(uuid).orElseThrow().name().equals(source.name());
      return BackupEntry.completeEntries(source.uuid(), entriesByIndex).stream()
          .map(
              entry ->
                  new ImportByQuery.Entry(List.of(uuid), renamed, entry.contained(), entry.task()))
          .toList();
    }
  }

  private void replaceIndices(Backup... backups) {
    for (Backup backup : backups) {
      cluster.await(
          fixture.getProcess().getIndices().deleteIndices(backup.source.name(), false, TIMEOUT));
    }
    restoreIndices("", backups);
  }

  private void restoreIndices(String suffix, Backup... backups) {
    List<UUID> uuids = new ArrayList<>();
    List<ImportByQuery.Entry> entries = new ArrayList<>();
    for (Backup backup : backups) {
      uuids.add(backup.importPages(backup.source.name() + suffix));
      entries.addAll(backup.listEntries(uuids.getLast(), backups));
    }
    cluster.await(
        fixture.getProcess().getByQuery().importTasks(new ImportByQuery(entries), TIMEOUT));
    uuids.forEach(uuid -> cluster.await(fixture.getProcess().getBackups().finishRestore(uuid)));
  }

  /** Returns with a batch in the checkpoint that is not counted yet. */
  private void advanceTask(String taskId, int batchCount) {
    cluster.await(fixture.getProcess().getByQuery().rethrottleTask(taskId, BATCH_SIZE, TIMEOUT));
    cluster.awaitState(
        state -> {
          ByQueryState task = state.tasks().get(taskId).byQuery();
          return task.result().batchCount() >= batchCount && !task.checkpoint().batch().isEmpty();
        });
  }

  private Backup createBackup(Overlap overlap) {
    if (overlap == Overlap.ENDS_BEFORE) {
      runTask();
    } else if (overlap != Overlap.STARTS_DURING && overlap != Overlap.INSIDE) {
      fixture.startTask(QUERY);
    }
    return new Backup(
        INDEX,
        () -> {
          if (overlap == Overlap.SPANS || overlap == Overlap.STARTS_DURING) {
            advanceTask(fixture.startTask(QUERY), 3);
          } else if (overlap != Overlap.PAUSES) {
            runTask();
          }
        });
  }

  private ByQueryState.Result runTask() {
    return fixture.finishTask(fixture.startTask(QUERY));
  }

  private static List<String> formatIds(int start, int end) {
    return IntStream.range(start, end).mapToObj(ByQueryFixture::formatId).toList();
  }

  private List<String> listIdsOfAllIndices() {
    String expression = fixture.expression;
    List<String> ids = new ArrayList<>();
    for (String name : cluster.getState().indices().keySet()) {
      fixture.expression = name;
      ids.addAll(fixture.listIds());
    }
    fixture.expression = expression;
    return ids;
  }

  private void assertKeyChangesNothing() {
    List<String> ids = listIdsOfAllIndices();

    ByQueryState state = fixture.getState(fixture.startTask(QUERY));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(state.plan()).isNull();
    assertThat(state.result().failures())
        .extracting(ByQueryState.Failure::status)
        .containsExactly(409);
    assertThat(listIdsOfAllIndices()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDS_DURING", "SPANS"})
  void limitedTaskThatAdvancedDuringTheBackupIsRefused(Overlap overlap) {
    replaceIndices(createBackup(overlap));

    assertKeyChangesNothing();
  }

  @ParameterizedTest
  @EnumSource(names = {"STARTS_DURING", "INSIDE"})
  void taskThatStartedDuringTheBackupIsRefused(Overlap overlap) {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    replaceIndices(createBackup(overlap));

    assertKeyChangesNothing();
  }

  @Test
  @KnownIssue(id = "core-150", message = "statuses of the failures")
  void limitedTaskThatAdvancedDuringTheBackupFinishes() {
    assertDeletionKeepsItsLimit(Overlap.SPANS);
  }

  @Test
  @KnownIssue(id = "core-150", message = "statuses of the failures")
  void taskThatStartedDuringTheBackupFinishes() {
    assertDeletionKeepsItsLimit(Overlap.STARTS_DURING);
  }

  @Test
  @KnownIssue(id = "core-151", message = "changed count")
  void matchThatIsEditedAfterTheRestoreDoesNotCountAsChanged() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    replaceIndices(createBackup(Overlap.ENDS_DURING));
    String editedId = formatId(DOCUMENT_COUNT - 1);
    fixture.index.write(editedId, "edit", "{'title':'lamp'}");
    fixture.refreshIndex();

    ByQueryState.Result result = runTask();

    assertThat(fixture.listIds()).containsExactly(editedId);
    assertThat(result.changedCount()).as("changed count").isEqualTo(DOCUMENT_COUNT - 1);
  }

  @Test
  void taskThatAdvancedBesideAnotherIsRefused() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    String taskId = fixture.startTask(QUERY);
    fixture.key = "other";
    fixture.startTask("{'ids':{'values':['d035','d036','d037','d038','d039']}}");
    fixture.key = "key";
    replaceIndices(new Backup(INDEX, () -> advanceTask(taskId, 3)));

    assertKeyChangesNothing();
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDS_BEFORE", "PAUSES", "ENDS_DURING", "SPANS"})
  void unlimitedDeletionFinishesAndSparesLaterDocuments(Overlap overlap) {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    replaceIndices(createBackup(overlap));
    fixture.index.write("a-new", "new", "{'title':'sofa'}");
    fixture.refreshIndex();

    ByQueryState.Result result = runTask();

    assertThat(fixture.listIds()).containsExactly("a-new");
    assertThat(result.changedCount()).isEqualTo(DOCUMENT_COUNT);
    assertThat(result.failures()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDS_BEFORE", "PAUSES"})
  void deletionKeepsItsLimitAndSparesLaterDocuments(Overlap overlap) {
    assertDeletionKeepsItsLimit(overlap);
  }

  private void assertDeletionKeepsItsLimit(Overlap overlap) {
    replaceIndices(createBackup(overlap));
    fixture.index.write("a-new", "new", "{'title':'sofa'}");
    fixture.refreshIndex();

    ByQueryState.Result result = runTask();

    assertThat(result.failures())
        .extracting(ByQueryState.Failure::status)
        .as("statuses of the failures")
        .isEmpty();
    assertThat(fixture.listIds())
        .startsWith("a-new")
        .hasSize(1 + DOCUMENT_COUNT - MAX_DOCUMENT_COUNT)
        .containsAll(formatIds(MAX_DOCUMENT_COUNT, DOCUMENT_COUNT));
    assertThat(result.changedCount()).isEqualTo(MAX_DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDS_BEFORE", "PAUSES"})
  void incrementKeepsItsLimitAlsoAfterASecondRestore(Overlap overlap) {
    // A task with max_docs that advances during the second backup would be refused.
    assertIncrementAppliesOnce(overlap, () -> {}, MAX_DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDS_BEFORE", "PAUSES", "ENDS_DURING", "SPANS"})
  void incrementAppliesOnceAlsoAfterASecondRestore(Overlap overlap) {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    assertIncrementAppliesOnce(overlap, () -> fixture.startTask(QUERY), DOCUMENT_COUNT);
  }

  private void assertIncrementAppliesOnce(
      Overlap overlap, Runnable duringSecondBackup, int expectedCount) {
    fixture.operation = INCREMENT;
    replaceIndices(createBackup(overlap));
    replaceIndices(new Backup(INDEX, duringSecondBackup));

    ByQueryState.Result result = runTask();

    assertThat(fixture.searchIds("{'term':{'likes':1}}")).isEqualTo(formatIds(0, expectedCount));
    assertThat(result.changedCount()).isEqualTo(expectedCount);
    assertThat(result.conflictCount()).isZero();
  }

  @Test
  void restoredTaskWaitsForItsKey() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    replaceIndices(createBackup(Overlap.SPANS));

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(fixture.listIds()).hasSize(DOCUMENT_COUNT - BATCH_SIZE);
  }

  @Test
  void cancelledTaskEndsWhereItWasCancelled() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    fixture.startTask(QUERY);
    Backup backup =
        new Backup(
            INDEX,
            () -> {
              String taskId = fixture.startTask(QUERY);
              cluster.await(fixture.getProcess().getByQuery().cancelTask(taskId, TIMEOUT));
              fixture.finishTask(taskId);
            });
    replaceIndices(backup);

    String taskId = fixture.startTask(QUERY);
    fixture.finishTask(taskId);

    assertKeyChangesNothing();
    assertThat(fixture.getState(taskId).cancelled()).isTrue();
    assertThat(fixture.listIds()).isEqualTo(formatIds(BATCH_SIZE, DOCUMENT_COUNT));
  }

  @Test
  void copyDoesNotTakeTheKeyFromItsSource() {
    fixture.expression = INDEX + "*";
    String taskId = fixture.startTask(QUERY);
    restoreIndices("-copy", new Backup(INDEX, () -> fixture.finishTask(taskId)));

    assertThat(fixture.startTask(QUERY)).isEqualTo(taskId);
  }

  private String createOtherIndex() {
    String other = INDEX + "-other";
    cluster.createIndex(other, "{\"settings\":{\"number_of_replicas\":0}}");
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      cluster.await(
          TestDocuments.write(
              fixture.getProcess(),
              TestDocuments.createIndexItem(other, formatId(i), "{\"title\":\"sofa\"}", null)));
    }
    fixture.expression = INDEX + "*";
    return other;
  }

  @Test
  void taskThatStartedBetweenItsIndicesIsRefusedInBoth() {
    String other = createOtherIndex();
    Backup first = new Backup(INDEX, () -> {});
    runTask();
    replaceIndices(first, new Backup(other, () -> {}));

    assertKeyChangesNothing();
  }

  @Test
  void unlimitedTaskOfTwoIndicesFinishes() {
    String other = createOtherIndex();
    fixture.maxDocumentCount = Long.MAX_VALUE;
    String taskId = fixture.startTask(QUERY);
    replaceIndices(
        new Backup(INDEX, () -> advanceTask(taskId, 2)),
        new Backup(other, () -> advanceTask(taskId, 12)));

    assertThat(runTask().changedCount()).isEqualTo(2 * DOCUMENT_COUNT);
    assertThat(listIdsOfAllIndices()).isEmpty();
  }

  @Test
  void taskOfTwoIndicesSharesItsLimit() {
    String other = createOtherIndex();
    fixture.maxDocumentCount = DOCUMENT_COUNT + MAX_DOCUMENT_COUNT;
    fixture.startTask(QUERY);
    replaceIndices(new Backup(INDEX, () -> {}), new Backup(other, () -> {}));

    assertThat(runTask().changedCount()).isEqualTo(DOCUMENT_COUNT + MAX_DOCUMENT_COUNT);

    fixture.expression = INDEX;
    assertThat(fixture.listIds()).isEmpty();
    fixture.expression = other;
    assertThat(fixture.listIds()).isEqualTo(formatIds(MAX_DOCUMENT_COUNT, DOCUMENT_COUNT));
  }

  private void deleteIndex(String name) {
    cluster.await(fixture.getProcess().getIndices().deleteIndices(name, false, TIMEOUT));
  }

  private void assertKeyIsRefused(int status) {
    assertThatThrownBy(() -> fixture.submitTask(QUERY))
        .rootCause()
        .isInstanceOfSatisfying(
            CedarlineException.class,
            error -> assertThat(error.getType().status()).isEqualTo(status));
  }

  @Test
  void taskThatFollowedTheBackupRunsAgain() {
    Backup backup = new Backup(INDEX, () -> {});
    runTask();
    replaceIndices(backup);

    runTask();

    assertThat(fixture.listIds()).isEqualTo(formatIds(MAX_DOCUMENT_COUNT, DOCUMENT_COUNT));
  }

  @Test
  void cancellationOfAWaitingTaskHolds() {
    replaceIndices(createBackup(Overlap.PAUSES));
    String taskId =
        cluster.getState().tasks().values().stream()
            .filter(task -> task.byQuery() != null && task.byQuery().awaitsRetry())
            .findAny()
            .orElseThrow()
            .id();

    cluster.await(fixture.getProcess().getByQuery().cancelTask(taskId, TIMEOUT));

    assertKeyChangesNothing();
  }

  @Test
  void cancelledReplayReportsThatItsCountsAreNotStored() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    replaceIndices(createBackup(Overlap.ENDS_DURING));
    String taskId = fixture.startTask(QUERY);

    cluster.await(fixture.getProcess().getByQuery().cancelTask(taskId, TIMEOUT));
    fixture.finishTask(taskId);

    assertKeyChangesNothing();
  }

  @Test
  void finishedTaskCountsTheConflictsThatTheBackupHolds() {
    fixture.maxDocumentCount = Long.MAX_VALUE;
    fixture.startTask(QUERY);
    fixture.index.write(formatId(DOCUMENT_COUNT - 1), "edit", "{'title':'lamp'}");
    replaceIndices(new Backup(INDEX, () -> {}));

    ByQueryState.Result result = runTask();

    assertThat(result.changedCount()).isEqualTo(DOCUMENT_COUNT - 1);
    assertThat(result.conflictCount()).isOne();
  }

  @Test
  void copyDoesNotTakeTheRetryForARecreatedIndex() {
    restoreIndices("-copy", createBackup(Overlap.PAUSES));
    deleteIndex(INDEX);
    cluster.createIndex(INDEX, "{\"settings\":{\"number_of_replicas\":0}}");

    assertKeyIsRefused(422);
  }

  @Test
  void taskOfTwoIndicesIsRefusedAfterSeparateRestores() {
    String other = createOtherIndex();
    fixture.maxDocumentCount = Long.MAX_VALUE;
    String taskId = fixture.startTask(QUERY);
    Backup first = new Backup(INDEX, () -> fixture.finishTask(taskId));
    Backup second = new Backup(other, () -> {});
    replaceIndices(first);
    replaceIndices(second);

    assertKeyChangesNothing();
  }

  @Test
  void waitingTaskIsRefusedOnceAnIndexIsDeleted() {
    String other = createOtherIndex();
    fixture.startTask(QUERY);
    replaceIndices(new Backup(INDEX, () -> {}), new Backup(other, () -> {}));
    deleteIndex(other);

    assertKeyChangesNothing();
  }

  @Test
  void sharedLimitIsNotAppliedAgainToAnIndexFromAnEarlierBackup() {
    createOtherIndex();
    Backup backup = new Backup(INDEX, () -> {});
    runTask();
    replaceIndices(backup);

    assertKeyIsRefused(409);
  }

  @Test
  void missingNameDoesNotHideARestoredIndexFromTheRetry() {
    String other = createOtherIndex();
    fixture.expression = INDEX + "," + other;
    fixture.maxDocumentCount = Long.MAX_VALUE;
    Backup backup = new Backup(INDEX, () -> {});
    String firstId = fixture.startTask(QUERY);
    fixture.finishTask(firstId);
    deleteIndex(other);
    replaceIndices(backup);

    String secondId = fixture.startTask(QUERY);

    assertThat(secondId).isNotEqualTo(firstId);
    assertThat(fixture.finishTask(secondId).changedCount()).isEqualTo(DOCUMENT_COUNT);
    assertThat(fixture.startTask(QUERY)).isEqualTo(secondId);
  }

  private void moveAlias(String indexName) {
    fixture.expression = "live";
    List<AliasAction> actions =
        List.of(
            new AliasAction(AliasAction.Type.REMOVE, "*", "live", null, false),
            new AliasAction(AliasAction.Type.ADD, indexName, "live", null, false));
    cluster.await(fixture.getProcess().getIndices().updateAliases(actions, TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-earlier"})
  void taskOfACopyDoesNotRunAgainInAnIndexThatTheCopySupersedes(String suffix) {
    Backup backup = new Backup(INDEX, () -> {});
    restoreIndices("-earlier", backup);
    cluster.runFor(Duration.ofSeconds(1));
    restoreIndices("-copy", backup);
    moveAlias(INDEX + "-copy");
    String taskId = fixture.startTask(QUERY);
    fixture.finishTask(taskId);
    moveAlias(INDEX + suffix);

    assertThat(fixture.startTask(QUERY)).isEqualTo(taskId);
    assertThat(fixture.listIds()).hasSize(DOCUMENT_COUNT);
  }

  @Test
  void copyDoesNotHideThatARestoredIndexLacksTheTask() {
    Backup backup = new Backup(INDEX, () -> {});
    restoreIndices("-copy", backup);
    fixture.expression = INDEX + "*";
    fixture.maxDocumentCount = Long.MAX_VALUE;
    runTask();
    replaceIndices(backup);

    runTask();

    assertThat(listIdsOfAllIndices()).isEmpty();
  }

  @Test
  void limitThatIsSharedWithACopyIsNotAppliedAgain() {
    Backup backup = new Backup(INDEX, () -> {});
    restoreIndices("-copy", backup);
    fixture.expression = INDEX + "*";
    runTask();
    replaceIndices(backup);

    assertKeyIsRefused(409);
  }

  @Test
  void taskOfADeletedCopyDoesNotRunAgainInARestoredSource() {
    replaceIndices(new Backup(INDEX, () -> {}));
    restoreIndices("-copy", new Backup(INDEX, () -> {}));
    moveAlias(INDEX + "-copy");
    runTask();
    moveAlias(INDEX);
    deleteIndex(INDEX + "-copy");

    assertKeyIsRefused(422);
  }
}
