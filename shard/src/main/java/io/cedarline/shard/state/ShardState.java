package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.shard.Document;
import io.cedarline.shard.backup.ImportPhase;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.shard.log.HistoryReader.Bounds;
import io.cedarline.shard.log.HistoryReader.Position;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.log.ShardEntry;
import io.cedarline.shard.store.TableKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of shard {@code shardId} after the entry at {@code appliedIndex}.
 *
 * @param latestEventMillis the highest timestamp of any event so far; see {@link
 *     #getPriorEventMillis}
 * @param fenceVersion the lowest cluster state version under which a request may have been resolved
 */
public record ShardState(
    ShardId shardId,
    long appliedIndex,
    long nextSequence,
    long latestEventMillis,
    FeedHistory history,
    Generations generations,
    RetentionClock retention,
    LeaseBound leaseBound,
    RepairRound repair,
    List<CopyJob> copyJobs,
    ImportPhase importPhase,
    long fenceVersion) {
  /**
   * A state from before format version 3 has this {@code latestEventMillis} until its next entry.
   */
  private static final long UNKNOWN_MILLIS = Long.MAX_VALUE;

  public static ShardState createEmpty(ShardId shardId) {
    return new ShardState(
        shardId,
        0,
        0,
        0,
        FeedHistory.EMPTY,
        Generations.EMPTY,
        RetentionClock.INITIAL,
        LeaseBound.NONE,
        RepairRound.NONE,
        List.of(),
        ImportPhase.NONE,
        0);
  }

  static ShardState read(
      BinaryReader input, int formatVersion, ShardId shardId, Generations generations) {
    return new ShardState(
        shardId,
        input.readVarLong(),
        input.readVarLong(),
        formatVersion >= 3 ? input.readVarLong() : UNKNOWN_MILLIS,
        FeedHistory.read(input, formatVersion),
        generations,
        RetentionClock.read(input, formatVersion),
        LeaseBound.read(input),
        RepairRound.read(input),
        input.readList(CopyJob::read),
        ImportPhase.read(input),
        formatVersion >= 2 ? input.readVarLong() : 0);
  }

  /** Writes all but the generations, which are large and rarely change. */
  void write(BinaryWriter output, int formatVersion) {
    output.writeVarLong(appliedIndex).writeVarLong(nextSequence).writeVarLong(latestEventMillis);
    history.write(output, formatVersion);
    retention.write(output, formatVersion);
    leaseBound.write(output);
    repair.write(output);
    output.writeList(copyJobs, CopyJob::write);
    importPhase.write(output);
    output.writeVarLong(fenceVersion);
  }

  /** Returns the state after the entry at {@code index}; null stands for one of Raft's own. */
  public ShardState apply(long index, @Nullable ShardEntry entry) {
    StateTransition transition = new StateTransition(this);
    if (entry != null) {
      transition.apply(entry);
    }
    return transition.finish(index);
  }

  /** Returns this state as the descendant {@code child} inherits it. */
  public ShardState narrowTo(ShardId child) {
    HashRange range = child.range();
    return new ShardState(
        child,
        appliedIndex,
        nextSequence,
        latestEventMillis,
        history.narrowTo(range),
        generations,
        retention,
        leaseBound,
        range.start() == shardId.range().start() ? repair : repair.withoutCounts(),
        copyJobs.stream().filter(job -> job.nextHash() < range.end()).toList(),
        importPhase,
        fenceVersion);
  }

  /** Returns the events that must precede a change of the live {@code document}. */
  public List<LogRecord> listCopiesBeforeChange(TableKey key, Document document) {
    List<LogRecord> copies = new ArrayList<>();
    history.findCopyBeforeChange(key, document).ifPresent(copies::add);
    for (CopyJob job : copyJobs) {
      if (job.isRestricted() && job.needsCopy(key.key().hash(), document)) {
        copies.add(LogRecord.DocumentEvent.ofCopy(job.origin(), key.getDocumentId(), document));
      }
    }
    return copies;
  }

  /** Returns the share of this shard's range that lies below {@code nextHash}, from 0 to 1. */
  public double measureProgress(long nextHash) {
    HashRange range = shardId.range();
    return Math.clamp((double) (nextHash - range.start()) / range.size(), 0, 1);
  }

  /** Returns the part of this shard from {@code nextHash} on, or null if none is left. */
  public @Nullable ShardId findRemainder(long nextHash) {
    HashRange range = shardId.range();
    return nextHash >= range.end()
        ? null
        : new ShardId(
            shardId.indexUuid(), new HashRange(Math.max(nextHash, range.start()), range.end()));
  }

  /** Returns whether there is a pending generation, and every document is known to fit it. */
  public boolean isRolloverValidated() {
    Generations.Pending pending = generations.pending();
    return pending != null
        && pending.failure() == null
        && findRemainder(pending.nextHash()) == null;
  }

  /** See {@code ShardReplica.getLongestLease}. */
  public Duration findLongestLease() {
    return leaseBound.findLongestLease(
        generations.getSettings().getMaxStaleness(), retention.ageMillis());
  }

  /** Returns the {@code priorEventMillis} of an entry that is appended at {@code nowMillis}. */
  public long getPriorEventMillis(long nowMillis) {
    return latestEventMillis == UNKNOWN_MILLIS ? nowMillis : latestEventMillis;
  }

  public Bounds getBounds() {
    return new Bounds(history.floor(), new Position(appliedIndex + 1, nextSequence));
  }

  public FeedState toFeedState() {
    return new FeedState(
        history.floor().sequence(),
        nextSequence,
        history.consumerSetVersion(),
        history.consumers(),
        history.epochs());
  }
}
