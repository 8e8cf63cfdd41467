package io.cedarline.feed.simulation;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.replication.NotLeaderException;
import io.cedarline.shard.DocumentRead;
import io.cedarline.shard.MergeGoal;
import io.cedarline.shard.SegmentStatus;
import io.cedarline.shard.ShardListener;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.ShardStatus;
import io.cedarline.shard.backup.ExportCursor;
import io.cedarline.shard.backup.ExportPage;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventPage;
import io.cedarline.shard.event.HistoryTrimmedException;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.OutcomeQuery;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.state.RangePeriod;
import io.cedarline.shard.state.UndatedKeyScan;
import io.cedarline.shard.store.ScanPage;
import io.cedarline.shard.store.TableKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One term of a shard's leadership. Once deposed, it keeps its old state and believes that it leads
 * until it is told otherwise.
 */
final class ModelReplica implements ShardReplica {
  final ModelShard shard;
  final ModelCluster.Node node;
  private final SimulatedRuntime runtime;
  private FeedState state;
  private boolean deposed;
  private boolean believesItLeads = true;

  ModelReplica(ModelShard shard, ModelCluster.Node node) {
    this.shard = shard;
    this.node = node;
    runtime = node.runtime();
    state = shard.getFeedState();
    notifyRoleChange();
  }

  void applyCommittedEntries() {
    state = shard.getFeedState();
    for (ShardListener listener : node.getListeners()) {
      listener.onApply(this);
    }
  }

  void depose() {
    deposed = true;
  }

  void stepDown() {
    believesItLeads = false;
    notifyRoleChange();
  }

  private void notifyRoleChange() {
    node.getListeners().forEach(listener -> listener.onRoleChange(this));
  }

  @Override
  public ShardId getShardId() {
    return shard.id;
  }

  @Override
  public boolean isLeader() {
    return believesItLeads;
  }

  @Override
  public Duration getLongestLease() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FeedState getFeedState() {
    return state;
  }

  @Override
  public CompletableFuture<Void> awaitCommittedState() {
    return CompletableFuture.runAsync(this::requireQuorum, runtime.getExecutor(WorkerPool.LOG));
  }

  @Override
  public CompletableFuture<Void> execute(ShardCommand command) {
    return awaitCommittedState()
        .thenRun(
            () -> {
              switch (command) {
                case ShardCommand.AcknowledgeDelivery delivery ->
                    shard.acknowledgeDelivery(delivery);
                case ShardCommand.RewindConsumer rewind -> shard.rewindConsumer(rewind);
                case ShardCommand.SetCursorLimit set -> shard.setCursorLimit(set);
                case ShardCommand.RecordReadStart start -> shard.recordReadStart(start);
                case ShardCommand.Refresh _ when getFeedState().epochs().entries().isEmpty() ->
                    shard.beginPendingEpoch();
                default -> throw new AssertionError("the feed must not execute " + command);
              }
              applyCommittedEntries();
            });
  }

  private void requireQuorum() {
    if (deposed) {
      throw new NotLeaderException(shard.id, null);
    }
  }

  @Override
  public CompletableFuture<EventPage> readEvents(long from, int maxEventCount, int maxByteCount) {
    shard.readCount++;
    return CompletableFuture.supplyAsync(
        () -> readPage(from, maxEventCount, maxByteCount), runtime.getExecutor(WorkerPool.READ));
  }

  private EventPage readPage(long from, int maxEventCount, int maxByteCount) {
    if (from < state.floorSequence()) {
      throw new HistoryTrimmedException(shard.id, from, state.floorSequence());
    }
    List<Event> events = new ArrayList<>();
    long end = Math.min(from + maxEventCount, state.nextSequence());
    long sequence = from;
    for (long byteCount = 0; sequence < end && byteCount < maxByteCount; sequence++) {
      Event event = shard.history.get((int) sequence);
      byteCount += event.after().length;
      if (shard.id.range().contains(event.hash())) {
        events.add(event);
      }
    }
    return new EventPage(events, sequence);
  }

  @Override
  public CompletableFuture<Long> measureRetainedBytes(long from) {
    List<Event> retained = shard.history.subList((int) from, (int) state.nextSequence());
    return CompletableFuture.completedFuture(
        retained.stream().mapToLong(event -> event.after().length).sum());
  }

  @Override
  public CompletableFuture<List<WriteOutcome>> write(
      List<ClientMutation> mutations, long sourceAllowance) {
    throw new AssertionError("the feed must not write");
  }

  @Override
  public CompletableFuture<List<Optional<WriteOutcome>>> findOutcomes(
      List<OutcomeQuery> queries, long sourceAllowance) {
    throw new AssertionError("the feed must read only the log");
  }

  @Override
  public CompletableFuture<List<DocumentRead>> getDocuments(
      List<String> documentIds, long maxBytes) {
    throw new AssertionError("the feed must read only the log");
  }

  @Override
  public CompletableFuture<Void> mergeSegments(MergeGoal goal) {
    throw new AssertionError("the feed must not depend on search");
  }

  @Override
  public CompletableFuture<SegmentStatus> describeSegments() {
    throw new AssertionError("the feed must not depend on search");
  }

  @Override
  public CompletableFuture<Void> awaitSearchable(boolean immediate) {
    throw new AssertionError("the feed must not depend on search");
  }

  @Override
  public CompletableFuture<List<RangePeriod>> exportMappings(IndexDefinition latest) {
    throw new AssertionError("the feed must not depend on backups");
  }

  @Override
  public CompletableFuture<ExportPage> exportPage(ExportCursor cursor) {
    throw new AssertionError("the feed must not depend on backups");
  }

  @Override
  public CompletableFuture<Void> importRows(List<ScanPage.Row> rows) {
    throw new AssertionError("the feed must not depend on backups");
  }

  @Override
  public boolean hasUnverifiedCopy() {
    return false;
  }

  @Override
  public ShardStatus getStatus() {
    throw new AssertionError("the feed must use only the feed state");
  }

  @Override
  public CompletableFuture<Long> findSequenceAt(long epochMillis) {
    throw new AssertionError("delivery must use only resolved positions");
  }

  @Override
  public boolean isSnapshotSuspended(UUID consumerUuid) {
    throw new AssertionError("the model has no snapshots");
  }

  @Override
  public long getGeneratedKeyWatermark() {
    throw new AssertionError("the feed must not write");
  }

  @Override
  public CompletableFuture<Long> readKeyTimeBound() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<UndatedKeyScan> scanUndatedKeys(TableKey after) {
    throw new AssertionError("the feed must read only the log");
  }

  @Override
  public long getKeylessWriteCount() {
    throw new AssertionError("the feed must read only the log");
  }
}
