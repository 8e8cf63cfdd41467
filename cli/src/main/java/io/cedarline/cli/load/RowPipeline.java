package io.cedarline.cli.load;

import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.support.ProgressBar;
import io.cedarline.cli.support.Tasks;
import io.cedarline.common.index.Limits;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gathers rows into batches from a checkpoint on, and reads the next batch while one is written.
 * The reading thread owns it.
 */
final class RowPipeline {
  private final Checkpoint start;
  private final BatchWriter writer;
  private final int maxRowCount;
  private final Runnable fileCheck;
  private final ProgressBar progress;
  private final DerivedIds derivedIds;
  private final RowIdentity.Factory identities;
  private final @Nullable IdLog idLog;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> previousBatch = CompletableFuture.completedFuture(null);
  private Batch batch = new Batch();
  private long rowCount;

  /** {@code fileCheck} throws if the file has changed, and runs before each batch is written. */
  RowPipeline(
      Checkpoint start,
      @Nullable IdLog idLog,
      BatchWriter writer,
      int maxRowCount,
      Runnable fileCheck,
      ProgressBar progress) {
    this.start = start;
    this.idLog = idLog;
    this.writer = writer;
    this.maxRowCount = maxRowCount;
    this.fileCheck = fileCheck;
    this.progress = progress;
    derivedIds = new DerivedIds(start.path());
    identities = new RowIdentity.Factory(start.path());
  }

  void loadRows(RowSource source) throws IOException {
    try (executor) {
      source.readRows(this::addRow);
      if (batch.getRowCount() > 0) {
        submitBatch();
      } else {
        // The file may have been truncated at the end of a batch.
        fileCheck.run();
      }
      Tasks.awaitResult(previousBatch);
    }
  }

  private void addRow(Row row) {
    long rowNumber = rowCount++;
    // Rows before the checkpoint count as occurrences too.
    Item item = row instanceof Row.Write write ? createItem(rowNumber, write) : null;
    if (rowNumber < start.firstRow()) {
      progress.advance(1);
      return;
    }
    if (row instanceof Row.Rejected rejection) {
      batch.addRejection(rejection);
    } else if (item != null && !isTooLarge(item.write())) {
      batch.addItem(item);
    } else {
      batch.addRejection(
          new Row.Rejected(
              row.line(), "the document has more than " + Limits.MAX_DOCUMENT_BYTES + " bytes"));
    }
    if (rowCount <= start.endRow() ? rowCount == start.endRow() : batch.isFull(maxRowCount)) {
      submitBatch();
    }
  }

  private Item createItem(long rowNumber, Row.Write write) {
    boolean needsId = write.needsId();
    if (needsId) {
      String id =
          idLog == null
              ? derivedIds.deriveId(Objects.requireNonNull(write.body()))
              : idLog.resolveDocumentId(identities.identifyRow(write));
      write.metadata().put(Row.ID, id);
    }
    return new Item(rowNumber, write, needsId);
  }

  /** A longer document could make the server refuse the whole bulk, rather than the one item. */
  private static boolean isTooLarge(Row.Write write) {
    return write.body() != null && write.body().length() > Limits.MAX_DOCUMENT_BYTES;
  }

  private void submitBatch() {
    Batch fullBatch = batch;
    batch = new Batch();
    fileCheck.run();
    if (idLog != null) {
      idLog.flushEntries();
    }
    Tasks.awaitResult(previousBatch);
    previousBatch =
        executor.submit(
            () -> {
              writer.writeBatch(fullBatch);
              progress.advance(fullBatch.getRowCount());
              return null;
            });
  }
}
