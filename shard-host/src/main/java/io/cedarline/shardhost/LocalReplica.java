package io.cedarline.shardhost;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.index.Limits;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.replication.LogUnavailableException;
import io.cedarline.replication.NotLeaderException;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.replication.StateMachine;
import io.cedarline.searchreplica.IndexingReport;
import io.cedarline.shard.DocumentRead;
import io.cedarline.shard.MergeGoal;
import io.cedarline.shard.SegmentStatus;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.ShardStatus;
import io.cedarline.shard.ShardUnavailableException;
import io.cedarline.shard.backup.BackupRows;
import io.cedarline.shard.backup.ExportCursor;
import io.cedarline.shard.backup.ExportPage;
import io.cedarline.shard.backup.PageExporter;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.shard.event.EventPage;
import io.cedarline.shard.log.HistoryReader;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.OutcomeQuery;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.state.RangePeriod;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.state.UndatedKeyScan;
import io.cedarline.shard.store.ScanPage;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.shard.task.ReplicaContext;
import io.cedarline.shard.task.TaskScope;
import io.cedarline.shardhost.repair.RepairProtocol.InspectRequest;
import io.cedarline.shardhost.repair.RepairProtocol.SliceReport;
import io.cedarline.shardhost.write.ClientRequest;
import io.cedarline.shardhost.write.CommandEvaluator;
import io.cedarline.shardhost.write.Leadership;
import io.cedarline.shardhost.write.PageImporter;
import io.cedarline.shardhost.write.StoredOutcomes;
import io.cedarline.shardhost.write.WriteBatcher;
import io.cedarline.storage.document.DocumentStore;
import io.cedarline.storage.document.StoreClosedException;
import io.cedarline.storage.document.StoreSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The thread-safe face of a replica. It passes requests to the event loop or to a read thread. */
final class LocalReplica implements ShardReplica, ShardStateMachine.Observer {
  /** The estimated heap of a query and its outcome. */
  private static final long OUTCOME_QUERY_BYTES = 200;

  private final HostServices services;
  private final ReplicatedGroup group;
  private final ShardStateMachine machine;
  private final ReplicaContext context;
  private final TaskScope scope;
  private final Runnable deregistration;
  private final WriteBatcher writeBatcher;

  /** Written on the event loop. */
  private volatile @Nullable String writeBlockReason;

  LocalReplica(
      HostServices services,
      ReplicatedGroup group,
      DocumentStore store,
      ShardState state,
      Runnable deregistration) {
    this.services = services;
    this.group = group;
    this.deregistration = deregistration;
    machine = new ShardStateMachine(services, group, store, state, this);
    context = machine.getContext();
    scope = context.createScope();
    writeBatcher = new WriteBatcher(group.getLoop(), services.runtime().getClock());
  }

  StateMachine start() {
    machine.start();
    onRoleChange();
    return machine;
  }

  /** Blocks. */
  void flushStore() {
    machine.flushStore();
  }

  @Override
  public void onApply() {
    updateWriteBlock();
    services.listeners().forEach(listener -> listener.onApply(this));
  }

  @Override
  public void onRoleChange() {
    services.listeners().forEach(listener -> listener.onRoleChange(this));
  }

  @Override
  public void onClose() {
    deregistration.run();
    onRoleChange();
  }

  private void updateWriteBlock() {
    writeBlockReason =
        isLeader() && context.isQuorumDiskFull() ? StatusReports.describeFullDisk(context) : null;
  }

  @Override
  public ShardId getShardId() {
    return group.getShardId();
  }

  @Override
  public CompletableFuture<List<WriteOutcome>> write(
      List<ClientMutation> mutations, long sourceAllowance) {
    ClientRequest request = new ClientRequest(getShardId(), mutations, sourceAllowance);
    return services
        .writeBudget()
        .admit(
            getShardId(),
            request.getByteCount(),
            mutations.size() == 1,
            () ->
                services
                    .clusterClock()
                    .awaitStepComparison()
                    .thenCompose(
                        _ ->
                            writeBatcher.submit(
                                mutations.size(), () -> callIfOpen(() -> submitWrite(request)))));
  }

  @Override
  public long getGeneratedKeyWatermark() {
    return context.getState().retention().generatedKeyWatermark();
  }

  private CompletableFuture<List<WriteOutcome>> submitWrite(ClientRequest request) {
    requireWritable().queue().submit(request);
    return request.getResult();
  }

  private Leadership requireWritable() {
    Leadership leadership = requireLeadership();
    requireDefinition(leadership.log().getPendingState());
    updateWriteBlock();
    String blockReason = writeBlockReason;
    if (blockReason != null) {
      throw new CedarlineException(StatusReports.DISK_FULL, blockReason);
    }
    return leadership;
  }

  private void requireDefinition(ShardState state) {
    if (state.generations().active() == null) {
      throw new ShardUnavailableException(
          "shard [" + getShardId() + "] has no index definition yet", false);
    }
  }

  @Override
  public CompletableFuture<Void> importRows(List<ScanPage.Row> rows) {
    long byteCount = rows.stream().mapToLong(BackupRows::estimateByteCount).sum();
    return services
        .writeBudget()
        .admit(
            getShardId(),
            byteCount,
            () -> callOnLoop(() -> PageImporter.importRows(requireWritable(), rows)));
  }

  @Override
  public CompletableFuture<ExportPage> exportPage(ExportCursor cursor) {
    return services
        .getBudget()
        .admit(
            getShardId(), Limits.MAX_DOCUMENT_BYTES, () -> callAtReadIndex(() -> readPage(cursor)));
  }

  @Override
  public CompletableFuture<List<RangePeriod>> exportMappings(IndexDefinition latest) {
    return callAtReadIndex(
        () -> {
          ShardState state = context.getState();
          requireDefinition(state);
          return CompletableFuture.completedFuture(
              state
                  .generations()
                  .exportPeriods(latest, getShardId().range(), state.nextSequence()));
        });
  }

  private CompletableFuture<ExportPage> readPage(ExportCursor cursor) {
    ShardState state = context.getState();
    requireDefinition(state);
    StoreSnapshot snapshot = context.store().openSnapshot();
    return callOnReadThread(
        () -> {
          try (snapshot) {
            return new PageExporter(snapshot, state, cursor).readPage();
          }
        });
  }

  /**
   * Commands bypass the write queue, so acknowledgements work under overload and on a full disk.
   */
  @Override
  public CompletableFuture<Void> execute(ShardCommand command) {
    if (command instanceof ShardCommand.SetConsumers set) {
      return StartTimeResolver.resolveStartTimes(this, set).thenCompose(this::evaluateCommand);
    }
    if (command instanceof ShardCommand.Split && !context.store().isOverloaded()) {
      // The children wait for a flush of this store, which is short if it follows another.
      return CompletableFuture.runAsync(
              machine::flushStore, services.runtime().getExecutor(WorkerPool.STORE))
          .thenCompose(_ -> evaluateCommand(command));
    }
    if (command instanceof ShardCommand.BeginRollover) {
      // The new generation could reject a write whose fields are already in the mappings.
      return callOnLoop(
          () ->
              requireLeadership()
                  .queue()
                  .awaitFieldProposals()
                  .thenCompose(_ -> callIfOpen(() -> appendCommand(command))));
    }
    // A deposed leader may lack the consumer or the events that a valid acknowledgement names.
    return evaluateCommand(command)
        .exceptionallyCompose(
            failure ->
                (command instanceof ShardCommand.Acknowledge
                            || command instanceof ShardCommand.CommitCursor)
                        && Futures.unwrap(failure) instanceof CedarlineException error
                        && error.getType().status() < 500
                    ? awaitCommittedState().thenCompose(_ -> evaluateCommand(command))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> evaluateCommand(ShardCommand command) {
    return callOnLoop(() -> appendCommand(command));
  }

  private CompletableFuture<Void> appendCommand(ShardCommand command) {
    Leadership leadership = requireLeadership();
    if (!leadership.log().canAppend()) {
      throw new ShardUnavailableException(
          "shard [" + getShardId() + "] is splitting or changing its leader", false);
    }
    return leadership
        .log()
        .append(CommandEvaluator.evaluate(command, leadership.log(), group))
        .thenAccept(_ -> {});
  }

  private Leadership requireLeadership() {
    Leadership leadership = machine.getLeadership();
    if (leadership == null) {
      throw new NotLeaderException(getShardId(), group.getLeaderHint());
    }
    return leadership;
  }

  @Override
  public CompletableFuture<List<DocumentRead>> getDocuments(
      List<String> documentIds, long maxBytes) {
    Supplier<CompletableFuture<List<DocumentRead>>> read =
        () -> {
          StoreSnapshot snapshot = context.store().openSnapshot();
          return callOnReadThread(() -> readDocuments(snapshot, documentIds, maxBytes));
        };
    return services.getBudget().admit(getShardId(), maxBytes, () -> callAtReadIndex(read));
  }

  private List<DocumentRead> readDocuments(
      StoreSnapshot snapshot, List<String> documentIds, long maxBytes) {
    try (snapshot) {
      return DocumentRead.readAll(
          documentIds,
          id ->
              StoredValue.findDocument(snapshot, TableKey.ofDocument(getShardId().indexUuid(), id)),
          maxBytes);
    }
  }

  @Override
  public CompletableFuture<List<Optional<WriteOutcome>>> findOutcomes(
      List<OutcomeQuery> queries, long sourceAllowance) {
    return services
        .writeBudget()
        .admit(
            getShardId(),
            OUTCOME_QUERY_BYTES * queries.size(),
            () ->
                callAtReadIndex(
                    () ->
                        readSnapshot(
                            (store, state) ->
                                StoredOutcomes.findAll(store, state, queries, sourceAllowance))));
  }

  @Override
  public CompletableFuture<UndatedKeyScan> scanUndatedKeys(TableKey after) {
    return callAtReadIndex(
        () -> readSnapshot((store, state) -> UndatedKeyScan.runStep(store, state, after)));
  }

  @Override
  public CompletableFuture<Long> readKeyTimeBound() {
    return callAtReadIndex(() -> CompletableFuture.completedFuture(context.getState().retention()))
        .thenApply(retention -> retention.hasKeyTimeBound() ? retention.keyTimeBound() : 0);
  }

  @Override
  public long getKeylessWriteCount() {
    return machine.getKeylessWriteCount();
  }

  private <T> CompletableFuture<T> readSnapshot(BiFunction<StoreSnapshot, ShardState, T> reader) {
    ShardState state = context.getState();
    StoreSnapshot snapshot = context.store().openSnapshot();
    return callOnReadThread(
        () -> {
          try (snapshot) {
            return reader.apply(snapshot, state);
          }
        });
  }

  @Override
  public CompletableFuture<Void> awaitCommittedState() {
    return callAtReadIndex(() -> CompletableFuture.completedFuture(null));
  }

  @Override
  public CompletableFuture<Void> awaitSearchable(boolean immediate) {
    return callOnLoop(() -> machine.getViews().awaitSearchable(immediate));
  }

  @Override
  public CompletableFuture<Void> mergeSegments(MergeGoal goal) {
    return callOnLoop(() -> machine.getViews().mergeSegments(goal));
  }

  @Override
  public CompletableFuture<SegmentStatus> describeSegments() {
    return callOnLoop(() -> machine.getViews().describeSegments(isLeader()));
  }

  @Override
  public Duration getLongestLease() {
    return context.getState().findLongestLease();
  }

  @Override
  public FeedState getFeedState() {
    return context.getState().toFeedState();
  }

  @Override
  public CompletableFuture<EventPage> readEvents(
      long fromSequence, int maxEventCount, int maxByteCount) {
    return callOnReadThread(
        () ->
            machine
                .getHistory()
                .readEvents(
                    context.getState().getBounds(), fromSequence, maxEventCount, maxByteCount));
  }

  @Override
  public CompletableFuture<Long> findSequenceAt(long epochMillis) {
    HistoryReader history = machine.getHistory();
    return callAtReadIndex(
        () ->
            callOnReadThread(
                () -> history.findSequenceAt(context.getState().getBounds(), epochMillis)));
  }

  @Override
  public boolean isSnapshotSuspended(UUID consumerUuid) {
    return machine.isSnapshotSuspended(consumerUuid);
  }

  @Override
  public CompletableFuture<Long> measureRetainedBytes(long fromSequence) {
    HistoryReader history = machine.getHistory();
    return callOnReadThread(
        () -> history.measureRetainedBytes(context.getState().getBounds(), fromSequence));
  }

  void receiveIndexingReport(NodeId sender, IndexingReport report) {
    scope.execute(() -> machine.getIndexingReporter().receiveReport(sender, report));
  }

  CompletableFuture<SliceReport> inspect(InspectRequest request) {
    return callOnLoop(() -> machine.getInspector().inspect(request));
  }

  CompletableFuture<Optional<StoredValue>> readValue(TableKey key) {
    return callOnReadThread(() -> Optional.ofNullable(key.readValue(context.store())));
  }

  @Override
  public boolean isLeader() {
    return machine.getLeadership() != null;
  }

  @Override
  public boolean hasUnverifiedCopy() {
    return machine.hasUnverifiedCopy();
  }

  @Override
  public ShardStatus getStatus() {
    return StatusReports.create(context, machine.getViews(), writeBlockReason);
  }

  private <T> CompletableFuture<T> callAtReadIndex(Supplier<CompletableFuture<T>> action) {
    return callOnLoop(() -> group.readIndex().thenCompose(_ -> callIfOpen(action)));
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    group.getLoop().execute(() -> Futures.forward(callIfOpen(action), result));
    return result;
  }

  private <T> CompletableFuture<T> callIfOpen(Supplier<CompletableFuture<T>> action) {
    ShardUnavailableException closeCause = machine.getCloseCause();
    if (closeCause != null) {
      return CompletableFuture.failedFuture(closeCause);
    }
    return scope.composeConfined(
        () -> {
          try {
            return action.get();
          } catch (NotLeaderException | ShardUnavailableException e) {
            return CompletableFuture.failedFuture(e);
          } catch (CorruptDataException e) {
            group.reportCorruption(e);
            return CompletableFuture.failedFuture(createUnreadable(e));
          }
        });
  }

  /** Another replica can serve what this one fails to read, so such failures ask for a retry. */
  private <T> CompletableFuture<T> callOnReadThread(Supplier<T> read) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return read.get();
          } catch (CorruptDataException e) {
            group.reportCorruption(e);
            throw createUnreadable(e);
          } catch (LogUnavailableException | StoreClosedException e) {
            throw createUnreadable(e);
          }
        },
        services.runtime().getExecutor(WorkerPool.READ));
  }

  private ShardUnavailableException createUnreadable(RuntimeException cause) {
    ShardUnavailableException closeCause = machine.getCloseCause();
    return closeCause != null
        ? closeCause
        : new ShardUnavailableException(
            "failed to read shard [" + getShardId() + "]: " + cause.getMessage(), false);
  }
}
