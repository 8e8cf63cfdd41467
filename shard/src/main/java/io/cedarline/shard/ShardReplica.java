package io.cedarline.shard;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.shard.backup.ExportCursor;
import io.cedarline.shard.backup.ExportPage;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.shard.event.EventPage;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.OutcomeQuery;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.state.RangePeriod;
import io.cedarline.shard.state.UndatedKeyScan;
import io.cedarline.shard.store.ScanPage;
import io.cedarline.shard.store.TableKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One local replica of a shard. Thread-safe; no method blocks. Futures may complete on the
 * replica's event loop, so their callbacks must be short.
 *
 * <p>Every future can fail with {@code NotLeaderException} or {@link ShardUnavailableException},
 * which both mean that nothing was appended.
 */
public interface ShardReplica {
  ShardId getShardId();

  /**
   * Evaluates and commits {@code mutations} on the leader. All must hash into this shard's range.
   * They are admitted or shed together, and those with one id are logged in one entry, in order.
   *
   * <p>Fails with a {@code CedarlineException} of type {@code OUTCOME_UNKNOWN} if the replica
   * stopped leading or split after it appended some: retry with the same keys. Any other {@code
   * CedarlineException}, such as 429, means that nothing was appended.
   *
   * @param sourceAllowance the bytes of sources to return; a document that exceeds it is deferred
   */
  CompletableFuture<List<WriteOutcome>> write(List<ClientMutation> mutations, long sourceAllowance);

  /** Defers no document. */
  default CompletableFuture<List<WriteOutcome>> write(List<ClientMutation> mutations) {
    return write(mutations, Long.MAX_VALUE);
  }

  /** Returns the epoch milliseconds below which the shard refuses a generated key. */
  long getGeneratedKeyWatermark();

  /** Completes once the leader has applied {@code command}. Fails as {@link #write} does. */
  CompletableFuture<Void> execute(ShardCommand command);

  /**
   * Reads documents linearizably, on any replica that can reach a quorum. Sources beyond {@code
   * maxBytes} in total are deferred.
   */
  CompletableFuture<List<DocumentRead>> getDocuments(List<String> documentIds, long maxBytes);

  /** Reads stored outcomes linearizably, as {@code StoredOutcomes.findAll} describes. */
  CompletableFuture<List<Optional<WriteOutcome>>> findOutcomes(
      List<OutcomeQuery> queries, long sourceAllowance);

  /** Runs one step of a linearizable search for the retained outcome of an undated key. */
  CompletableFuture<UndatedKeyScan> scanUndatedKeys(TableKey after);

  /** Reads, linearizably, a time above that of every logged client key, or 0 if it is unknown. */
  CompletableFuture<Long> readKeyTimeBound();

  /** Returns how many writes without a client's key this replica has applied since it opened. */
  long getKeylessWriteCount();

  /** Defers no document. */
  default CompletableFuture<List<Optional<WriteOutcome>>> findOutcomes(List<OutcomeQuery> queries) {
    return findOutcomes(queries, Long.MAX_VALUE);
  }

  /**
   * Completes once this replica has applied everything that was committed before the call, so that
   * {@link #getFeedState} and {@link #getStatus} are at least that recent.
   */
  CompletableFuture<Void> awaitCommittedState();

  /**
   * Completes once this replica's search views cover everything that was committed before the call.
   * With {@code immediate} it refreshes now; otherwise it waits for the next periodic refresh.
   *
   * <p>For the refresh API, first execute {@link ShardCommand.Refresh}: a replica that cannot be
   * reached then serves no older view once {@link #getLongestLease} has passed.
   */
  CompletableFuture<Void> awaitSearchable(boolean immediate);

  /**
   * Starts the merges of {@code goal}. Completes once no merge runs, and the view has their result.
   */
  CompletableFuture<Void> mergeSegments(MergeGoal goal);

  CompletableFuture<SegmentStatus> describeSegments();

  /**
   * Returns how long after its ReadIndex a view of any replica may serve, as of the applied state.
   * For a while after {@code index.search.max_staleness} is lowered, that is the previous bound.
   */
  Duration getLongestLease();

  /** Returns the latest applied feed state. It may lag on a follower or a deposed leader. */
  FeedState getFeedState();

  /**
   * Reads committed events from {@code fromSequence}, on any replica. The page covers at most
   * {@code maxEventCount} sequence numbers and about {@code maxByteCount} bytes, and at least one
   * sequence number if {@code fromSequence} is below this replica's next one; otherwise it is empty
   * and ends at {@code fromSequence}. Fails with {@code HistoryTrimmedException} below the trim
   * floor. It never completes later on an event loop.
   */
  CompletableFuture<EventPage> readEvents(long fromSequence, int maxEventCount, int maxByteCount);

  /**
   * Returns the sequence number of the first event with a timestamp of at least {@code
   * epochMillis}, or else of the next event. Fails with {@code HistoryTrimmedException} if such an
   * event is trimmed.
   */
  CompletableFuture<Long> findSequenceAt(long epochMillis);

  /**
   * Returns whether this leader waits for an acknowledgement before it continues the consumer's
   * snapshot.
   */
  boolean isSnapshotSuspended(UUID consumerUuid);

  /** Returns the size of the log from the entry that holds {@code fromSequence} to the end. */
  CompletableFuture<Long> measureRetainedBytes(long fromSequence);

  /** Reads a page of a backup, linearizably. This shard must hold the cursor's first hash. */
  CompletableFuture<ExportPage> exportPage(ExportCursor cursor);

  /** Returns the mappings before {@code latest} under which committed documents are indexed. */
  CompletableFuture<List<RangePeriod>> exportMappings(IndexDefinition latest);

  /** Commits rows of a backup on the leader, without events. Fails with a 409 outside a restore. */
  CompletableFuture<Void> importRows(List<ScanPage.Row> rows);

  /** Returns whether this replica believes that it leads and can evaluate writes. */
  boolean isLeader();

  /** Returns whether this replica leads, and a key without a majority value holds up a move. */
  boolean hasUnverifiedCopy();

  ShardStatus getStatus();
}
