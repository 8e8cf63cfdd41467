package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Records the document id of each CSV row without an id, across the loads of one file. An id is
 * derived from the row's document, so without this record a change of a column's type would make an
 * unchanged row new.
 *
 * <p>An entry is durable before its row is sent, and says nothing about the outcome. It is the line
 * {@code TEXT_ID,VALUE_HASHES,DERIVED_ID,DOCUMENT_ID;}, without the last id if the two are equal;
 * see {@link RowIdentity}. One thread owns an instance.
 */
final class IdLog {
  private static final int MAX_PENDING_LENGTH = 1 << 20;
  private static final Pattern ENTRY =
      Pattern.compile("([\\w-]+),([\\w.]{8,}),([\\w-]+),([\\w-]+)?;");

  private record CurrentRow(long derivedIdHash, long prefixHash, String valueHashes) {}

  private final Path path;

  // The long keys are results of hashText.
  private final LongHashSet recordedRows = new LongHashSet();
  private final LongHashSet recordedEntries = new LongHashSet();
  private final LongHashSet recordedDocumentIds = new LongHashSet();

  /** The ids of the rows that the file has now. */
  private final LongHashSet usedDocumentIds = new LongHashSet();

  /** The rows whose document id is not their derived id. */
  private final LongObjectHashMap<String> documentIdsByRow = new LongObjectHashMap<>();

  /** The rows without an entry whose derived id belongs to another row with the same document. */
  private final LongHashSet collidingRows = new LongHashSet();

  private final Map<String, Integer> lastOccurrencesByPrefix = new HashMap<>();
  private final StringBuilder pendingLines = new StringBuilder();

  /** Reads the log if it exists, and then also the rows of {@code source}. */
  IdLog(Path path, String idPath, RowSource source) throws IOException {
    this.path = path;
    if (!Files.exists(path)) {
      return;
    }
    LongObjectHashMap<CurrentRow> unrecordedRows = new LongObjectHashMap<>();
    RowIdentity.Factory identities = new RowIdentity.Factory(idPath);
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            RowIdentity identity = identities.identifyRow(write);
            unrecordedRows.put(
                hashText(identity.textId()),
                new CurrentRow(
                    hashText(identity.derivedId()), hashPrefix(identity), identity.valueHashes()));
          }
        });
    readEntries(
        (entry, documentId) -> {
          recordedDocumentIds.add(hashText(documentId));
          long rowHash = hashText(entry.textId());
          CurrentRow row = unrecordedRows.get(rowHash);
          if (row != null || recordedRows.contains(rowHash)) {
            recordedEntries.add(hashText(formatEntry(entry, documentId)));
          }
          if (row != null && entry.hasCompatibleValues(row.valueHashes)) {
            tryRestoreId(unrecordedRows, rowHash, documentId);
          }
        });
    // A row with new text takes the id of a former row that gave the same document.
    LongObjectHashMap<LongArrayList> rowsByPrefix = new LongObjectHashMap<>();
    for (var row : unrecordedRows) {
      if (!rowsByPrefix.containsKey(row.value.prefixHash)) {
        rowsByPrefix.put(row.value.prefixHash, new LongArrayList(1));
      }
      rowsByPrefix.get(row.value.prefixHash).add(row.key);
    }
    readEntries(
        (entry, documentId) -> {
          LongArrayList rows = rowsByPrefix.get(hashPrefix(entry));
          if (rows != null
              && !rows.isEmpty()
              && tryRestoreId(unrecordedRows, rows.get(rows.size() - 1), documentId)) {
            rows.removeLast();
          }
        });
    for (var row : unrecordedRows) {
      if (!usedDocumentIds.add(row.value.derivedIdHash)) {
        collidingRows.add(row.key);
      }
    }
  }

  private boolean tryRestoreId(
      LongObjectHashMap<CurrentRow> unrecordedRows, long rowHash, String documentId) {
    long idHash = hashText(documentId);
    if (!usedDocumentIds.add(idHash)) {
      return false;
    }
    recordedRows.add(rowHash);
    if (idHash != unrecordedRows.remove(rowHash).derivedIdHash) {
      documentIdsByRow.put(rowHash, documentId);
    }
    return true;
  }

  /** Skips the partial line that an interrupted append leaves. */
  private void readEntries(BiConsumer<RowIdentity, String> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(path, ISO_8859_1)) {
      lines
          .map(ENTRY::matcher)
          .filter(Matcher::matches)
          .forEach(
              line ->
                  consumer.accept(
                      new RowIdentity(line.group(1), line.group(2), line.group(3)),
                      Objects.requireNonNullElse(line.group(4), line.group(3))));
    }
  }

  boolean hasEntry(RowIdentity row) {
    return recordedRows.contains(hashText(row.textId()));
  }

  /** Returns the row's document id, without recording it. */
  String findDocumentId(RowIdentity row) {
    long rowHash = hashText(row.textId());
    if (collidingRows.remove(rowHash)) {
      String prefix = DerivedIds.getPrefix(row.derivedId());
      String id;
      do {
        id = prefix + lastOccurrencesByPrefix.merge(prefix, 1, Integer::sum);
      } while (!usedDocumentIds.add(hashText(id)));
      documentIdsByRow.put(rowHash, id);
    }
    return documentIdsByRow.getOrDefault(rowHash, row.derivedId());
  }

  void reserveId(String documentId) {
    usedDocumentIds.add(hashText(documentId));
  }

  /** Returns false if the id belongs to a row that the file has, or once had. */
  boolean isAvailable(String documentId) {
    long idHash = hashText(documentId);
    return !usedDocumentIds.contains(idHash) && !recordedDocumentIds.contains(idHash);
  }

  /** Gives a row without an entry an {@linkplain #isAvailable available} id. */
  void assignId(RowIdentity row, String documentId) {
    reserveId(documentId);
    documentIdsByRow.put(hashText(row.textId()), documentId);
    recordedRows.add(hashText(row.textId()));
    recordedEntries.add(hashText(formatEntry(row, documentId)));
    appendEntry(row, documentId);
  }

  /** Returns the row's document id, which the next {@link #flushEntries} records. */
  String resolveDocumentId(RowIdentity row) {
    String documentId = findDocumentId(row);
    if (!recordedEntries.contains(hashText(formatEntry(row, documentId)))) {
      appendEntry(row, documentId);
    }
    return documentId;
  }

  private void appendEntry(RowIdentity row, String documentId) {
    pendingLines.append('\n').append(formatEntry(row, documentId));
    if (pendingLines.length() > MAX_PENDING_LENGTH) {
      flushEntries();
    }
  }

  void flushEntries() {
    if (pendingLines.isEmpty()) {
      return;
    }
    try (FileChannel channel = FileChannel.open(path, CREATE, APPEND)) {
      Channels.newOutputStream(channel).write(pendingLines.toString().getBytes(ISO_8859_1));
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pendingLines.setLength(0);
  }

  private static String formatEntry(RowIdentity row, String documentId) {
    String otherId = documentId.equals(row.derivedId()) ? "" : documentId;
    return String.join(",", row.textId(), row.valueHashes(), row.derivedId(), otherId) + ";";
  }

  private static long hashPrefix(RowIdentity row) {
    return hashText(DerivedIds.getPrefix(row.derivedId()));
  }

  private static long hashText(String text) {
    return ByteBuffer.wrap(DigestUtils.sha256(text)).getLong();
  }
}
