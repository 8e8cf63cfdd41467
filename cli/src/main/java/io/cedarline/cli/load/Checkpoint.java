package io.cedarline.cli.load;

import io.cedarline.client.IdempotencyKeys;
import io.cedarline.metadata.state.LoadProgress;
import io.cedarline.metadata.state.LoadRecord;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * How far a load has come. Rows are numbered from 0.
 *
 * @param firstRow the rows before it have definite answers
 * @param endRow the rows from it were never sent; those in between may have been
 * @param keyMillis the time in the idempotency keys of the rows in between
 * @param keyNonce makes those keys differ from any others
 * @param counts the answers for the rows before {@code firstRow}
 * @param rejectedBytes the length of the {@link RejectedRowFile} for those rows
 * @param alias to which the rows in between were sent if they have their own keys, or null
 */
record Checkpoint(
    long firstRow,
    long endRow,
    long keyMillis,
    long keyNonce,
    RowCounts counts,
    long rejectedBytes,
    @Nullable String alias,
    LoadState state) {
  static Checkpoint createInitial(LoadState state) {
    return new Checkpoint(0, 0, 0, 0, RowCounts.NONE, 0, null, state);
  }

  LoadRecord getRecord() {
    return state.record();
  }

  Checkpoint withState(LoadState newState) {
    return new Checkpoint(
        firstRow, endRow, keyMillis, keyNonce, counts, rejectedBytes, alias, newState);
  }

  Checkpoint withAlias(@Nullable String newAlias) {
    return new Checkpoint(
        firstRow, endRow, keyMillis, keyNonce, counts, rejectedBytes, newAlias, state);
  }

  /** Takes the index's record of the same load, and its progress unless that is behind this. */
  Checkpoint mergeRecord(LoadRecord record) {
    LoadState newState = state.withRecord(record, state.kind());
    LoadProgress progress = record.progress();
    if (progress == null
        || progress.firstRow() < firstRow
        || (progress.firstRow() == firstRow && progress.endRow() < endRow)) {
      return withState(newState);
    }
    return new Checkpoint(
        progress.firstRow(),
        progress.endRow(),
        progress.keyMillis(),
        progress.keyNonce(),
        new RowCounts(
            progress.writtenRows(),
            progress.unchangedRows(),
            progress.rejectedRows(),
            progress.skippedRows()),
        rejectedBytes,
        progress.alias(),
        newState);
  }

  /** Copies this checkpoint into its record, as the next revision of the progress. */
  Checkpoint advanceProgress(boolean hasOnlyOwnIds) {
    return withProgress(
        new LoadProgress(
            getRecord().getRevision() + 1,
            firstRow,
            endRow,
            keyMillis,
            keyNonce,
            counts.writtenCount(),
            counts.unchangedCount(),
            counts.rejectedCount(),
            counts.skippedCount(),
            alias,
            hasOnlyOwnIds));
  }

  /** Returns the stored form, whose record does not repeat the other fields. */
  Checkpoint removeProgress() {
    return getRecord().progress() == null ? this : withProgress(null);
  }

  private Checkpoint withProgress(@Nullable LoadProgress progress) {
    return withState(state.withRecord(getRecord().withProgress(progress), state.kind()));
  }

  /** Notes that the index has the record. */
  Checkpoint markRecorded() {
    return state.kind() == LoadState.Kind.UNRECORDED
        ? withState(state.withRecord(getRecord(), LoadState.Kind.RECORDED))
        : this;
  }

  boolean hasBatchInFlight() {
    return endRow > firstRow;
  }

  /** Returns whether this load, or one that it restarts, may have rows in the index. */
  boolean mayHaveWritten() {
    return endRow > counts.rejectedCount() || state.isRestart();
  }

  /** Gives the rows up to {@code newEndRow} new keys. */
  Checkpoint beginBatch(long newEndRow) {
    return new Checkpoint(
        firstRow,
        newEndRow,
        System.currentTimeMillis(),
        ThreadLocalRandom.current().nextLong(),
        counts,
        rejectedBytes,
        alias,
        state);
  }

  Checkpoint finishBatch(RowCounts batchCounts, long newRejectedBytes) {
    return new Checkpoint(
        endRow, endRow, 0, 0, counts.add(batchCounts), newRejectedBytes, null, state);
  }

  /**
   * A record that counts every row as not loaded makes its file new again. Skipped rows may be
   * saved, so with any of them the count stays below that of the rows.
   */
  Checkpoint markComplete() {
    long unloadedCount =
        counts.skippedCount() == 0
            ? counts.rejectedCount()
            : Math.min(counts.rejectedCount() + counts.skippedCount(), firstRow - 1);
    return withState(state.withRecord(getRecord().markComplete(unloadedCount), state.kind()));
  }

  /** Returns a UUIDv7, which the server refuses once it may have forgotten the key's outcome. */
  String createKey(long row) {
    return IdempotencyKeys.deriveKey(Instant.ofEpochMilli(keyMillis), keyNonce + "/" + row);
  }
}
