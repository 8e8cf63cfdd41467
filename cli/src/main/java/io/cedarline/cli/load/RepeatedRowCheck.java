package io.cedarline.cli.load;

import com.carrotsearch.hppc.BitSet;
import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.FieldMappings;
import io.cedarline.cli.input.InputOptions;
import io.cedarline.cli.input.RecordText;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.common.json.Json;
import io.cedarline.launcher.support.ProgressBar;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.function.IOTriConsumer;
import org.apache.commons.io.function.Uncheck;

/**
 * Compares a file's rows without ids with the documents of an index. A row repeats a document that
 * was loaded from the same text, or that has the same values. A document accounts for one row at
 * most.
 *
 * @param directory takes temporary files: up to 64 bytes for each row and each document
 */
record RepeatedRowCheck(
    RowSource source,
    InputOptions input,
    long rowCount,
    IndexContents index,
    FieldMappings mappings,
    Path directory,
    PrintWriter progressOutput) {
  /** The two maps of their hashes take 24 MiB. */
  private static final int ROWS_PER_PARTITION = 750_000;

  private static final int MAX_LISTED_LINE_COUNT = 10;

  /**
   * @param unconfirmedLines those of {@code lines} whose values no document has
   * @param hasSurplusRows whether the file has some row more often than the index has
   */
  private record Repeats(BitSet lines, BitSet unconfirmedLines, boolean hasSurplusRows) {}

  /**
   * Throws if a row repeats a document. If {@code isRestart}, the documents of the file with {@code
   * contentHash} do not count. {@code loadedHashes} are those of the other files of the index.
   */
  void checkRows(
      long documentCount, String contentHash, boolean isRestart, List<String> loadedHashes)
      throws IOException {
    DerivedIds ids = new DerivedIds(contentHash);
    Repeats repeats = findRepeats(documentCount, id -> !(isRestart && ids.containsId(id)));
    BitSet lines = repeats.lines();
    if (lines.isEmpty()) {
      return;
    }
    throw new IllegalArgumentException(
        String.format(
            Locale.ROOT,
            "%,d of %,d rows repeat documents of index [%s], first on lines %s, so no row was"
                + " written. Pass --allow-duplicates to load them as further documents.%s%s",
            lines.cardinality(),
            rowCount,
            index.name(),
            LongStream.iterate(
                    lines.nextSetBit(0L), line -> line >= 0, line -> lines.nextSetBit(line + 1))
                .limit(MAX_LISTED_LINE_COUNT)
                .boxed()
                .toList(),
            isRestart || repeats.unconfirmedLines().isEmpty()
                ? ""
                : (" %d of them match only a document that was edited since, or that other types"
                        + " or an earlier release converted. They are in [%s]; check whether they"
                        + " are new.")
                    .formatted(
                        repeats.unconfirmedLines().cardinality(),
                        writeRows(
                            "unconfirmed-rows-" + contentHash,
                            repeats.unconfirmedLines()::get,
                            loadedHashes)),
            isRestart || lines.cardinality() == rowCount
                ? ""
                : " To add only the other rows, load [%s] instead, with %s%s."
                    .formatted(
                        writeRows(
                            "new-rows-" + contentHash, line -> !lines.get(line), loadedHashes),
                        source.describeSubsetOptions(mappings),
                        repeats.hasSurplusRows()
                            ? " and --allow-duplicates, because it has further copies of repeated"
                                + " rows"
                            : "")));
  }

  private Path writeRows(String name, LongPredicate lineFilter, List<String> loadedHashes)
      throws IOException {
    Path path = directory.resolve(name + (input.isCsv() ? ".csv" : ".ndjson")).toAbsolutePath();
    try (Writer writer = Files.newBufferedWriter(path, input.getEncoding())) {
      writer.write(source.formatHeader());
      source.readRows(
          (row, text) -> {
            if (lineFilter.test(row.line())) {
              Uncheck.run(() -> writer.write(text.formatRecord()));
            }
          });
      writer.flush();
      // With the content of a loaded file, it would send nothing.
      while (loadedHashes.contains(FileSnapshot.capture(path).contentHash())) {
        writer.append('\n').flush();
      }
    }
    return path;
  }

  /**
   * Returns the lines of the rows with a key and no id that release 0.4.0 has loaded, from any
   * file. It gave them derived ids, under which their keys do not find them. Their text has the
   * key.
   */
  BitSet findLoadedKeyedLines() throws IOException {
    BitSet lines = new BitSet();
    long documentCount = source.hasKeysWithoutIds() ? index.countDocuments() : 0;
    if (documentCount == 0) {
      return lines;
    }
    try (HashJoin textJoin = createJoin()) {
      readRowsAndDocuments(
          documentCount,
          (write, text) -> {
            if (write.hasKeyWithoutId()) {
              textJoin.addRow(DerivedIds.hashRecord(text), write.line());
            }
          },
          (id, _, number) -> addRecordHash(textJoin, id, number));
      return textJoin.findMatchingLines();
    }
  }

  /**
   * A match by the first half of the values' hash is confirmed by the second. Only a document whose
   * conversion may have lost something is also compared regardless of types.
   */
  private Repeats findRepeats(long documentCount, Predicate<String> idFilter) throws IOException {
    try (HashJoin textJoin = createJoin();
        HashJoin valueJoin = createJoin();
        HashJoin confirmationJoin = createJoin();
        HashJoin untypedJoin = createJoin()) {
      readRowsAndDocuments(
          documentCount,
          (write, text) -> {
            if (write.needsId()) {
              JsonNode document = Json.MAPPER.readTree(write.body());
              ValueHashes values = new ValueHashes(document, mappings);
              textJoin.addRow(DerivedIds.hashRecord(text), write.line());
              valueJoin.addRow(values.getFirstHalf(), write.line());
              confirmationJoin.addRow(values.getSecondHalf(), write.line());
              untypedJoin.addRow(DocumentHashes.hashDocument(document), write.line());
            }
          },
          (id, document, number) -> {
            if (idFilter.test(id)) {
              ValueHashes values = new ValueHashes(document, mappings);
              addRecordHash(textJoin, id, number);
              valueJoin.addDocument(values.getFirstHalf(), number);
              confirmationJoin.addDocument(values.getSecondHalf(), number);
              if (values.hasRetypedValue() || DerivedIds.isLegacyId(id)) {
                untypedJoin.addDocument(DocumentHashes.hashDocument(document), number);
              }
            }
          });
      BitSet pairedLines = new BitSet();
      BitSet pairedDocuments = new BitSet();
      BitSet matchingLines = new BitSet();
      for (HashJoin join : List.of(textJoin, valueJoin, untypedJoin)) {
        join.addPairs(pairedLines, pairedDocuments);
        matchingLines.union(join.findMatchingLines());
      }
      BitSet unconfirmedLines = (BitSet) pairedLines.clone();
      unconfirmedLines.andNot(confirmationJoin.findMatchingLines());
      return new Repeats(
          pairedLines, unconfirmedLines, matchingLines.cardinality() > pairedLines.cardinality());
    }
  }

  private HashJoin createJoin() throws IOException {
    return new HashJoin(directory, Math.toIntExact(rowCount / ROWS_PER_PARTITION + 1));
  }

  private static void addRecordHash(HashJoin textJoin, String id, long documentNumber)
      throws IOException {
    OptionalLong recordHash = DerivedIds.parseRecordHash(id);
    if (recordHash.isPresent()) {
      textJoin.addDocument(recordHash.getAsLong(), documentNumber);
    }
  }

  private void readRowsAndDocuments(
      long documentCount,
      IOBiConsumer<Row.Write, RecordText> rowConsumer,
      IOTriConsumer<String, JsonNode, Long> documentConsumer)
      throws IOException {
    try (ProgressBar progress =
        new ProgressBar(progressOutput, "Comparing rows", rowCount + documentCount)) {
      source.readRows(
          (row, text) -> {
            if (row instanceof Row.Write write) {
              Uncheck.accept(rowConsumer, write, text);
            }
            progress.advance(1);
          });
      AtomicLong scannedCount = new AtomicLong();
      index.scanDocuments(
          (id, document) -> {
            documentConsumer.accept(id, document, scannedCount.getAndIncrement());
            progress.advance(1);
          });
    }
  }
}
