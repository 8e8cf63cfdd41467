package io.cedarline.cli.load;

import com.carrotsearch.hppc.BitSet;
import io.cedarline.cli.input.InputOptions;
import io.cedarline.cli.input.RecordText;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.support.ProgressBar;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;

/**
 * Compares a file's rows without ids with the documents of an index. A row repeats a document that
 * was loaded from the same text, or that has the same values.
 *
 * @param directory takes temporary files: 32 bytes for each row, and 16 for each document
 */
record RepeatedRowCheck(
    RowSource source,
    InputOptions input,
    long rowCount,
    IndexContents index,
    Path directory,
    PrintWriter progressOutput) {
  /** The set of their hashes takes 32 MiB. */
  private static final int ROWS_PER_PARTITION = 1_500_000;

  private static final int MAX_LISTED_LINE_COUNT = 10;

  /**
   * Throws if a row repeats a document. If {@code isRestart}, the documents of the file with {@code
   * contentHash} do not count.
   */
  void checkRows(long documentCount, String contentHash, boolean isRestart) throws IOException {
    DerivedIds ids = new DerivedIds(contentHash);
    BitSet lines = findRepeatedLines(documentCount, id -> !(isRestart && ids.containsId(id)));
    if (lines.isEmpty()) {
      return;
    }
    throw new IllegalArgumentException(
        String.format(
            Locale.ROOT,
            "%,d of %,d rows repeat documents of index [%s], first on lines %s, so no row was"
                + " written. Pass --allow-duplicates to load them as further documents.%s",
            lines.cardinality(),
            rowCount,
            index.name(),
            LongStream.iterate(
                    lines.nextSetBit(0L), line -> line >= 0, line -> lines.nextSetBit(line + 1))
                .limit(MAX_LISTED_LINE_COUNT)
                .boxed()
                .toList(),
            isRestart || lines.cardinality() == rowCount
                ? ""
                : " To add only the other rows, load [%s] instead, with the same options."
                    .formatted(writeOtherRows(lines, contentHash))));
  }

  private Path writeOtherRows(BitSet repeatedLines, String contentHash) throws IOException {
    Path path =
        directory
            .resolve("new-rows-" + contentHash + (input.isCsv() ? ".csv" : ".ndjson"))
            .toAbsolutePath();
    try (Writer writer = Files.newBufferedWriter(path, input.getEncoding())) {
      writer.write(source.formatHeader());
      source.readRows(
          (row, text) -> {
            if (!repeatedLines.get(row.line())) {
              Uncheck.run(() -> writer.write(text.formatRecord()));
            }
          });
    }
    return path;
  }

  private BitSet findRepeatedLines(long documentCount, Predicate<String> idFilter)
      throws IOException {
    try (ProgressBar progress =
            new ProgressBar(progressOutput, "Comparing rows", rowCount + documentCount);
        HashJoin join =
            new HashJoin(directory, Math.toIntExact(rowCount / ROWS_PER_PARTITION + 1))) {
      source.readRows(
          (row, text) -> {
            Uncheck.run(() -> addRow(join, row, text));
            progress.advance(1);
          });
      index.scanDocuments(
          (id, document) -> {
            if (idFilter.test(id)) {
              join.addDocument(DocumentHashes.hashDocument(document));
              OptionalLong recordHash = DerivedIds.parseRecordHash(id);
              if (recordHash.isPresent()) {
                join.addDocument(recordHash.getAsLong());
              }
            }
            progress.advance(1);
          });
      return join.findMatchingLines();
    }
  }

  private static void addRow(HashJoin join, Row row, RecordText text) throws IOException {
    if (row instanceof Row.Write write && write.needsId()) {
      join.addRow(DerivedIds.hashRecord(text), row.line());
      join.addRow(DocumentHashes.hashDocument(Json.MAPPER.readTree(write.body())), row.line());
    }
  }
}
