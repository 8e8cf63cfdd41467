package io.cedarline.shardhost.write;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.shard.backup.ImportPhase;
import io.cedarline.shard.backup.PageExporter;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.log.RequestKey;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.store.ScanPage.Row;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Logs imported rows on a leader, as records that take no sequence number and reach no feed. */
public final class PageImporter {
  public static final ErrorType NOT_RESTORING = new ErrorType(409, "not_restoring_exception");

  private PageImporter() {}

  /** Completes once {@code rows} are applied. Call it on the replica's event loop. */
  public static CompletableFuture<Void> importRows(Leadership leadership, List<Row> rows) {
    ShardState state = requireOpen(leadership.log().getPendingState());
    for (Row row : rows) {
      if (PageExporter.getSequence(row.value()) >= state.nextSequence()) {
        throw new CedarlineException(
            ErrorType.ILLEGAL_ARGUMENT,
            "the page has sequence number %d, but the restored index continues at %d"
                .formatted(PageExporter.getSequence(row.value()), state.nextSequence()));
      }
    }
    return leadership
        .queue()
        .submitBackground(() -> createRecords(leadership.log().getPendingState(), rows))
        .thenAccept(_ -> requireOpen(leadership.log().getPendingState()));
  }

  /** Returns {@code state}, or throws a 409 unless its shard is being restored. */
  public static ShardState requireOpen(ShardState state) {
    if (state.importPhase() != ImportPhase.OPEN) {
      throw new CedarlineException(
          NOT_RESTORING, "shard [" + state.shardId() + "] is not being restored");
    }
    return state;
  }

  private static List<LogRecord> createRecords(ShardState state, List<Row> rows) {
    if (state.importPhase() != ImportPhase.OPEN) {
      return List.of();
    }
    long ageMillis = state.retention().ageMillis();
    long keyTimeBound = state.retention().keyTimeBound();
    return rows.stream().map(row -> createRecord(row, ageMillis, keyTimeBound)).toList();
  }

  /**
   * A {@link LogRecord.KeyOutcome} stores the same value as a {@link LogRecord.Restore}, and also
   * raises the shard's key time bound, in every release.
   */
  private static LogRecord createRecord(Row row, long ageMillis, long keyTimeBound) {
    if (row.value() instanceof StoredValue.Outcome stored
        && stored.keyTimeMillis() >= keyTimeBound) {
      return new LogRecord.KeyOutcome(
          row.key().toDocumentKey().getDocumentId(),
          new RequestKey(row.key().toIdempotencyKey(), stored.fingerprint()),
          stored.outcome());
    }
    return new LogRecord.Restore(new StoreChange(row.key(), resetAge(row.value(), ageMillis)));
  }

  /** An age belongs to the shard that logged it, so retention starts again. */
  private static StoredValue resetAge(StoredValue value, long ageMillis) {
    return switch (value) {
      case StoredValue.Live _ -> value;
      case StoredValue.Tombstone tombstone ->
          new StoredValue.Tombstone(
              tombstone.version(), ageMillis, tombstone.expired(), tombstone.externalVersion());
      case StoredValue.Outcome stored ->
          new StoredValue.Outcome(
              stored.fingerprint(), stored.outcome(), ageMillis, stored.keyTimeMillis());
    };
  }
}
