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
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Records the document id of each CSV row without an id, across the loads of one file. That is the
 * row's derived id, unless its document has another already: that of release 0.2.0, or that of a
 * row which converted to the same document and has left the file, as 12.50 does for 12.5.
 *
 * <p>An entry is durable before its row is sent, and says nothing about the outcome. It is the line
 * {@code DERIVED_ID,BODY_HASH,DOCUMENT_ID;} without the last id if the two are equal. One thread
 * owns an instance.
 */
final class IdLog {
  private static final int MAX_PENDING_LENGTH = 1 << 20;
  private static final Pattern ENTRY = Pattern.compile("([\\w-]+),(\\p{XDigit}{16}),([\\w-]+)?;");

  private record Entry(String derivedId, String bodyHash, String documentId) {
    long hashAssignment() {
      return hashText(derivedId + "," + documentId);
    }

    String formatLine() {
      return derivedId
          + ","
          + bodyHash
          + ","
          + (documentId.equals(derivedId) ? "" : documentId)
          + ";";
    }
  }

  private final Path path;

  // The long keys are results of hashText.
  private final LongHashSet recordedAssignments = new LongHashSet();
  private final LongHashSet assignedRows = new LongHashSet();
  private final LongHashSet assignedDocumentIds = new LongHashSet();
  private final LongObjectHashMap<String> inheritedIdsByRow = new LongObjectHashMap<>();

  private final Map<String, Queue<String>> unassignedIdsByBodyHash = new HashMap<>();
  private final StringBuilder pendingLines = new StringBuilder();

  /** Reads the log if it exists, and then also the rows of {@code source}. */
  IdLog(Path path, String idPath, RowSource source) throws IOException {
    this.path = path;
    if (!Files.exists(path)) {
      return;
    }
    LongHashSet currentRows = new LongHashSet();
    LongHashSet currentBodies = new LongHashSet();
    DerivedIds derivedIds = new DerivedIds(idPath);
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            currentRows.add(hashText(derivedIds.deriveId(write.formatIdentity())));
            currentBodies.add(hashText(Objects.requireNonNull(write.body())));
          }
        });
    readEntries(
        entry -> {
          if (currentRows.contains(hashText(entry.derivedId))) {
            recordedAssignments.add(entry.hashAssignment());
            tryAssignId(entry.derivedId, entry.documentId);
          }
        });
    readEntries(
        entry -> {
          if (!assignedDocumentIds.contains(hashText(entry.documentId))
              && currentBodies.contains(HexFormat.fromHexDigitsToLong(entry.bodyHash))) {
            unassignedIdsByBodyHash
                .computeIfAbsent(entry.bodyHash, _ -> new ArrayDeque<>(1))
                .add(entry.documentId);
          }
        });
  }

  /** Skips the partial line that an interrupted append leaves. */
  private void readEntries(Consumer<Entry> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(path, ISO_8859_1)) {
      lines
          .map(ENTRY::matcher)
          .filter(Matcher::matches)
          .map(
              line ->
                  new Entry(
                      line.group(1),
                      line.group(2),
                      Objects.requireNonNullElse(line.group(3), line.group(1))))
          .forEach(consumer);
    }
  }

  boolean hasDocumentId(String derivedId) {
    return assignedRows.contains(hashText(derivedId));
  }

  /** Returns false if the row has a document id, or another row has {@code documentId}. */
  boolean tryAssignId(String derivedId, String documentId) {
    long rowHash = hashText(derivedId);
    if (assignedRows.contains(rowHash) || !assignedDocumentIds.add(hashText(documentId))) {
      return false;
    }
    assignedRows.add(rowHash);
    if (!documentId.equals(derivedId)) {
      inheritedIdsByRow.put(rowHash, documentId);
    }
    return true;
  }

  /** Returns the row's document id, without recording it. */
  String findDocumentId(String derivedId, String body) {
    return selectDocumentId(derivedId, hashBody(body));
  }

  private String selectDocumentId(String derivedId, String bodyHash) {
    Queue<String> candidates = unassignedIdsByBodyHash.get(bodyHash);
    while (candidates != null && !candidates.isEmpty() && !hasDocumentId(derivedId)) {
      tryAssignId(derivedId, candidates.remove());
    }
    return inheritedIdsByRow.getOrDefault(hashText(derivedId), derivedId);
  }

  /** Returns the row's document id, which the next {@link #flushEntries} records. */
  String resolveDocumentId(String derivedId, String body) {
    String bodyHash = hashBody(body);
    String documentId = selectDocumentId(derivedId, bodyHash);
    Entry entry = new Entry(derivedId, bodyHash, documentId);
    // The document keeps the body of its first entry, however the row is converted later.
    if (!recordedAssignments.contains(entry.hashAssignment())) {
      pendingLines.append('\n').append(entry.formatLine());
    }
    if (pendingLines.length() > MAX_PENDING_LENGTH) {
      flushEntries();
    }
    return documentId;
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

  private static String hashBody(String body) {
    return HexFormat.of().toHexDigits(hashText(body));
  }

  private static long hashText(String text) {
    return ByteBuffer.wrap(DigestUtils.sha256(text)).getLong();
  }
}
