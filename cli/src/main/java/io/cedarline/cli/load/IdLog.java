package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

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
import java.util.function.Consumer;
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
 * {@code TEXT_ID,VALUE_HASHES,DOCUMENT_ID;}; see {@link RowIdentity}. One thread owns an instance.
 */
final class IdLog {
  private static final int MAX_PENDING_LENGTH = 1 << 20;
  private static final Pattern ENTRY = Pattern.compile("([\\w-]+),([\\w.]+),([\\w-]+);");

  private final Path path;

  // The long keys are results of hashText.
  private final LongHashSet recordedRows = new LongHashSet();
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
    record CurrentRow(long derivedIdHash, String valueHashes) {}
    LongObjectHashMap<CurrentRow> unrecordedRows = new LongObjectHashMap<>();
    RowIdentity.Factory identities = new RowIdentity.Factory(idPath);
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            RowIdentity identity = identities.identifyRow(write);
            unrecordedRows.put(
                hashText(identity.textId()),
                new CurrentRow(hashText(identity.derivedId()), identity.valueHashes()));
          }
        });
    readEntries(
        entry -> {
          long rowHash = hashText(entry.textId());
          long idHash = hashText(entry.derivedId());
          recordedDocumentIds.add(idHash);
          CurrentRow row = unrecordedRows.get(rowHash);
          if (row != null
              && entry.hasCompatibleValues(row.valueHashes)
              && usedDocumentIds.add(idHash)) {
            unrecordedRows.remove(rowHash);
            recordedRows.add(rowHash);
            if (idHash != row.derivedIdHash) {
              documentIdsByRow.put(rowHash, entry.derivedId());
            }
          }
        });
    for (var row : unrecordedRows) {
      if (!usedDocumentIds.add(row.value.derivedIdHash)) {
        collidingRows.add(row.key);
      }
    }
  }

  /** Skips the partial line that an interrupted append leaves. */
  private void readEntries(Consumer<RowIdentity> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(path, ISO_8859_1)) {
      lines
          .map(ENTRY::matcher)
          .filter(Matcher::matches)
          .map(line -> new RowIdentity(line.group(1), line.group(2), line.group(3)))
          .forEach(consumer);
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
    appendEntry(row, documentId);
  }

  /** Returns the row's document id, which the next {@link #flushEntries} records. */
  String resolveDocumentId(RowIdentity row) {
    String documentId = findDocumentId(row);
    if (!hasEntry(row)) {
      appendEntry(row, documentId);
    }
    return documentId;
  }

  private void appendEntry(RowIdentity row, String documentId) {
    pendingLines
        .append('\n')
        .append(String.join(",", row.textId(), row.valueHashes(), documentId))
        .append(';');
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

  private static long hashText(String text) {
    return ByteBuffer.wrap(DigestUtils.sha256(text)).getLong();
  }
}
