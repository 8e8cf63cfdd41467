package io.cedarline.shard.state;

import static io.cedarline.shard.store.StoredValue.Outcome.UNDATED;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.shard.backup.ImportPhase;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.SnapshotScan;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.log.HistoryReader.Position;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.log.RequestKey;
import io.cedarline.shard.log.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the state after one entry. An instance is used once, by one thread. */
final class StateTransition {
  private final ShardState previous;
  private final HashRange range;
  private final List<CopyJob> copyJobs;
  private long nextSequence;
  private long latestEventMillis;
  private FeedHistory history;
  private Generations generations;
  private RetentionClock retention;
  private LeaseBound leaseBound;
  private RepairRound repair;
  private ImportPhase importPhase;
  private long fenceVersion;

  StateTransition(ShardState previous) {
    this.previous = previous;
    range = previous.shardId().range();
    copyJobs = new ArrayList<>(previous.copyJobs());
    nextSequence = previous.nextSequence();
    latestEventMillis = previous.latestEventMillis();
    history = previous.history();
    generations = previous.generations();
    retention = previous.retention();
    leaseBound = previous.leaseBound();
    repair = previous.repair();
    importPhase = previous.importPhase();
    fenceVersion = previous.fenceVersion();
  }

  void apply(ShardEntry entry) {
    if (entry.firstSequence() != nextSequence) {
      throw new CorruptDataException(
          "shard [%s] expected sequence number %d after log index %d, but the entry starts at %d"
              .formatted(
                  previous.shardId(),
                  nextSequence,
                  previous.appliedIndex(),
                  entry.firstSequence()));
    }
    latestEventMillis = entry.getLatestEventMillis();
    // Like a marker, a count belongs to the one descendant that holds the lowest hash.
    boolean ownsCounts = entry.shard().range().start() == range.start();
    for (LogRecord record : entry.records()) {
      switch (record) {
        case LogRecord.DocumentEvent event -> {
          nextSequence++;
          recordKeyTime(event.request());
        }
        case LogRecord.EventRecord _ -> nextSequence++;
        case LogRecord.KeyOutcome outcome -> recordKeyTime(outcome.request());
        case LogRecord.CaptureSlice _ -> {}
        case LogRecord.Command command -> applyCommand(command.command(), entry.timestampMillis());
        case LogRecord.Trim trim ->
            history = history.trimTo(new Position(trim.index(), trim.sequence()));
        case LogRecord.AdvanceTime time ->
            retention =
                retention.advance(
                    time.elapsedMillis(),
                    entry.timestampMillis(),
                    generations.getSettings().getIdempotencyRetention());
        case LogRecord.CopyProgress progress ->
            copyJobs.replaceAll(job -> job.advance(progress.jobId(), progress.nextHash()));
        case LogRecord.SnapshotProgress progress ->
            history =
                history.setSnapshot(
                    progress.consumerUuid(),
                    new SnapshotScan(progress.nextHash(), nextSequence).restrictTo(range));
        case LogRecord.RolloverProgress progress ->
            generations =
                generations.advanceValidation(
                    progress.generation(), progress.nextHash(), progress.failure());
        case LogRecord.ReplicaCompared compared ->
            repair = repair.recordComparison(compared.replicaNumber());
        case LogRecord.Restore _ ->
            repair = repair.addCounts(ownsCounts && importPhase != ImportPhase.OPEN ? 1 : 0, 0);
        case LogRecord.RepairProgress progress ->
            repair =
                repair
                    .advance(progress.round(), progress.nextHash())
                    .addCounts(0, ownsCounts ? progress.unresolvedCount() : 0);
      }
    }
    copyJobs.removeIf(job -> job.nextHash() >= range.end() || !history.isOptedIn(job.origin()));
  }

  private void recordKeyTime(@Nullable RequestKey request) {
    if (request != null && !request.key().generated()) {
      retention = retention.recordKeyTime(request.key().findIssueTime().orElse(UNDATED));
    }
  }

  private void applyCommand(ShardCommand command, long timestampMillis) {
    switch (command) {
      case ShardCommand.UpdateDefinition update ->
          replaceActiveDefinition(generations.update(update.definition(), nextSequence));
      case ShardCommand.SetConsumers set ->
          history = history.setConsumers(set.version(), set.consumers(), range, nextSequence);
      case ShardCommand.Acknowledge acknowledge ->
          history =
              history.acknowledge(
                  acknowledge.consumerUuid(), acknowledge.positions().restrictTo(range));
      case ShardCommand.SetCursorLimit set ->
          history = history.setCursorLimit(set.consumerUuid(), set.limit());
      case ShardCommand.RewindConsumer rewind ->
          history =
              history.rewindConsumer(rewind.consumerUuid(), rewind.position(), rewind.limit());
      case ShardCommand.RecordReadStart start ->
          history =
              history.recordReadStart(
                  start.consumerUuid(), start.firstReadId(), start.range(), start.capacity());
      case ShardCommand.BeginEpoch begin -> beginEpoch(begin.id(), timestampMillis);
      case ShardCommand.CommitCursor _, ShardCommand.AcknowledgeDelivery _ ->
          throw new IllegalStateException("a leader logs only the acknowledgement of " + command);
      case ShardCommand.Refresh _ -> {}
      case ShardCommand.Split _ -> copyJobs.add(new CopyJob(nextSequence, Origin.RESHARD));
      case ShardCommand.RestrictCopyJob _ -> copyJobs.replaceAll(job -> job.restrict(nextSequence));
      case ShardCommand.BeginRollover begin -> generations = generations.begin(begin.definition());
      case ShardCommand.FinishRollover finish -> {
        if (generations.isPending(finish.generation())) {
          replaceActiveDefinition(generations.finish());
          copyJobs.add(new CopyJob(nextSequence, Origin.ROLLOVER));
        }
      }
      case ShardCommand.AbortRollover abort -> generations = generations.abort(abort.generation());
      case ShardCommand.StartRepair start -> repair = repair.start(start.round());
      case ShardCommand.RecordRebuild rebuild ->
          repair = repair.recordRebuild(rebuild.replica().number());
      case ShardCommand.BeginImport begin -> beginImport(begin, timestampMillis);
      case ShardCommand.ImportMappings mappings -> {
        if (importPhase == ImportPhase.OPEN) {
          generations = generations.importPeriod(mappings.period().restrictTo(range));
        }
      }
      case ShardCommand.ImportEvents page ->
          history = history.withImportedPageNumber(page.pageNumber());
      case ShardCommand.ImportSharedEvents page ->
          history = history.withImportedPageNumber(page.pageNumber());
      case ShardCommand.FinishImport _ -> importPhase = ImportPhase.CLOSED;
      case ShardCommand.Fence fence -> fenceVersion = Math.max(fenceVersion, fence.stateVersion());
    }
  }

  private void replaceActiveDefinition(Generations next) {
    if (generations.active() != null) {
      leaseBound =
          leaseBound.recordChange(
              generations.getSettings().getMaxStaleness(),
              next.getSettings().getMaxStaleness(),
              retention.ageMillis());
    }
    generations = next;
  }

  /** The first epoch marks feature level 2 at the same log index on every replica. */
  private void beginEpoch(long epochId, long timestampMillis) {
    history = history.beginEpoch(epochId, nextSequence);
    if (!retention.hasKeyTimeBound()) {
      boolean isNewShard = generations.active() == null && nextSequence == 0;
      retention = retention.withKeyTimeBound(isNewShard ? 0 : timestampMillis + 1);
    }
  }

  private void beginImport(ShardCommand.BeginImport command, long timestampMillis) {
    if (importPhase == ImportPhase.NONE) {
      importPhase = ImportPhase.OPEN;
      nextSequence = Math.max(nextSequence, command.firstSequence());
      history = history.skipTo(nextSequence);
      retention =
          retention.raiseClientKeyWatermark(command.keyWatermark()).recordKeyTime(timestampMillis);
    }
  }

  ShardState finish(long index) {
    return new ShardState(
        previous.shardId(),
        index,
        nextSequence,
        latestEventMillis,
        history,
        generations,
        retention,
        leaseBound,
        repair,
        List.copyOf(copyJobs),
        importPhase,
        fenceVersion);
  }
}
