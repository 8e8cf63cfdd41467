package io.cedarline.cli.load;

import io.cedarline.client.IdempotencyKeys;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How far a load has come. Rows are numbered from 0.
 *
 * @param path the file's path when its load began, from which derived ids are made
 * @param options the options with which the file is read
 * @param firstRow the rows before it have definite answers
 * @param endRow the rows from it were never sent; those in between may have been
 * @param keyMillis the time in the idempotency keys of the rows in between
 * @param keyNonce makes those keys differ from any others
 * @param counts the answers for the rows before {@code firstRow}
 */
record Checkpoint(
    String path,
    String options,
    long firstRow,
    long endRow,
    long keyMillis,
    long keyNonce,
    RowCounts counts) {
  static Checkpoint createInitial(String path, String options) {
    return new Checkpoint(path, options, 0, 0, 0, 0, RowCounts.NONE);
  }

  boolean hasBatchInFlight() {
    return endRow > firstRow;
  }

  /** Returns whether this load has written anything, or may have. */
  boolean mayHaveWritten() {
    return hasBatchInFlight() || counts.writtenCount() > 0;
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
        counts);
  }

  Checkpoint finishBatch(RowCounts batchCounts) {
    return new Checkpoint(path, options, endRow, endRow, 0, 0, counts.add(batchCounts));
  }

  /** Returns a UUIDv7, which the server refuses once it may have forgotten the key's outcome. */
  String createKey(long row) {
    return IdempotencyKeys.deriveKey(Instant.ofEpochMilli(keyMillis), keyNonce + "/" + row);
  }
}
