package io.cedarline.cli.load;

import io.cedarline.client.IdempotencyKeys;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * How far a load has come. Rows are numbered from 0.
 *
 * @param path the file's path at its first load, from which derived ids are made
 * @param options the options with which the file is read
 * @param firstRow the rows before it have definite answers
 * @param endRow the rows from it were never sent; those in between may have been
 * @param keyMillis the time in the idempotency keys of the rows in between
 * @param keyNonce makes those keys differ from any others
 * @param counts the answers for the rows before {@code firstRow}
 * @param alias to which the rows in between were sent if they have their own keys, or null
 * @param state null in format version 1
 */
record Checkpoint(
    String path,
    String options,
    long firstRow,
    long endRow,
    long keyMillis,
    long keyNonce,
    RowCounts counts,
    @Nullable String alias,
    @Nullable LoadState state) {
  static Checkpoint createInitial(String path, String options, LoadState state) {
    return new Checkpoint(path, options, 0, 0, 0, 0, RowCounts.NONE, null, state);
  }

  LoadState resolveState() {
    return state == null ? LoadState.createLegacy(0, path, getLoadedRowCount()) : state;
  }

  Checkpoint withState(LoadState newState) {
    return new Checkpoint(
        path, options, firstRow, endRow, keyMillis, keyNonce, counts, alias, newState);
  }

  Checkpoint withAlias(@Nullable String newAlias) {
    return new Checkpoint(
        path, options, firstRow, endRow, keyMillis, keyNonce, counts, newAlias, state);
  }

  boolean hasBatchInFlight() {
    return endRow > firstRow;
  }

  private long getLoadedRowCount() {
    return counts.writtenCount() + counts.unchangedCount();
  }

  /** Returns whether this load, or one that it restarts, may have rows in the index. */
  boolean mayHaveWritten() {
    return hasBatchInFlight()
        || getLoadedRowCount() > 0
        || counts.skippedCount() > 0
        || resolveState().isRestart();
  }

  /** Gives the rows up to {@code newEndRow} new keys. */
  Checkpoint beginBatch(long newEndRow) {
    return new Checkpoint(
        path,
        options,
        firstRow,
        newEndRow,
        System.currentTimeMillis(),
        ThreadLocalRandom.current().nextLong(),
        counts,
        alias,
        state);
  }

  Checkpoint finishBatch(RowCounts batchCounts) {
    return new Checkpoint(
        path, options, endRow, endRow, 0, 0, counts.add(batchCounts), null, state);
  }

  /** Returns a UUIDv7, which the server refuses once it may have forgotten the key's outcome. */
  String createKey(long row) {
    return IdempotencyKeys.deriveKey(Instant.ofEpochMilli(keyMillis), keyNonce + "/" + row);
  }
}
