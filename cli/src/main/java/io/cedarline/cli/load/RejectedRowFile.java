package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.BitSet;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.function.IOFunction;
import org.apache.lucene.util.IOUtils;

/**
 * The rejected records of one load, to correct and append. They gather in a partial file, whose
 * valid length is in the checkpoint. A second file has an {@link Entry} for each, except those that
 * release 0.4.0 wrote. One thread at a time uses it.
 */
final class RejectedRowFile {
  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  /** The record's bytes in the partial file. */
  private record Entry(long rowNumber, long startOffset, long endOffset) {}

  private final Path directory;
  private final Path path;
  private final Path partialPath;
  private final Path entryPath;

  RejectedRowFile(Path directory, UUID loadId, String extension) {
    this.directory = directory;
    path = directory.resolve("rejected-" + loadId + "." + extension).toAbsolutePath();
    partialPath = directory.resolve(loadId + ".partial");
    entryPath = directory.resolve(loadId + ".entries");
  }

  Path getPath() {
    return path;
  }

  boolean hasPartialFile() {
    return Files.exists(partialPath);
  }

  /** Replaces whatever follows {@code validLength} durably, and returns the new length. */
  long appendRows(long validLength, List<Rejection> rejections) throws IOException {
    if (rejections.isEmpty()) {
      return validLength;
    }
    try (FileChannel rowFile = openPartialFile(validLength);
        FileChannel entryFile = openEntryFile(validLength)) {
      OutputStream rows = new BufferedOutputStream(Channels.newOutputStream(rowFile));
      DataOutputStream entries =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(entryFile)));
      long offset = validLength;
      for (Rejection rejection : rejections) {
        byte[] text = rejection.text().formatRecord().getBytes(UTF_8);
        rows.write(text);
        entries.writeLong(rejection.rowNumber());
        entries.writeLong(offset);
        offset += text.length;
        entries.writeLong(offset);
      }
      rows.flush();
      entries.flush();
      rowFile.force(true);
      entryFile.force(true);
      IOUtils.fsync(directory, true);
      return offset;
    }
  }

  private FileChannel openPartialFile(long validLength) throws IOException {
    if (partialPath.toFile().length() < validLength) {
      throw new IOException(
          "[%s] has lost rejected rows; run the load with another --state-directory to continue without them"
              .formatted(partialPath));
    }
    return FileChannel.open(partialPath, CREATE, WRITE).truncate(validLength).position(validLength);
  }

  /** Removes the entries beyond {@code validLength}, which a crash may also have left as zeros. */
  private FileChannel openEntryFile(long validLength) throws IOException {
    FileChannel file = FileChannel.open(entryPath, CREATE, READ, WRITE);
    DataInputStream input = new DataInputStream(Channels.newInputStream(file));
    long size = file.size() - file.size() % ENTRY_BYTES;
    for (; size > 0; size -= ENTRY_BYTES) {
      file.position(size - Long.BYTES);
      long endOffset = input.readLong();
      if (endOffset > 0 && endOffset <= validLength) {
        break;
      }
    }
    return file.truncate(size).position(size);
  }

  private List<Entry> readEntries(long validLength) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (FileChannel file = openEntryFile(validLength)) {
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
      for (long count = file.size() / ENTRY_BYTES; count > 0; count--) {
        entries.add(new Entry(input.readLong(), input.readLong(), input.readLong()));
      }
    }
    return entries;
  }

  /**
   * Writes the final file, unless it would have no row or an earlier run has done so.
   *
   * @param omittedRowSelector returns those of the given row numbers that the file must not have
   */
  void finishFile(
      long validLength,
      String header,
      Charset encoding,
      IOFunction<BitSet, BitSet> omittedRowSelector)
      throws IOException {
    if (validLength == 0 || (!hasPartialFile() && Files.exists(path))) {
      return;
    }
    openPartialFile(validLength).close();
    List<Entry> entries = readEntries(validLength);
    BitSet rowNumbers = new BitSet();
    entries.forEach(entry -> rowNumbers.set(entry.rowNumber));
    BitSet omittedRows = omittedRowSelector.apply(rowNumbers);
    if (omittedRows.cardinality() == entries.size()
        && entries.stream().mapToLong(entry -> entry.endOffset - entry.startOffset).sum()
            == validLength) {
      return;
    }
    try (InputStream rows = new BufferedInputStream(Files.newInputStream(partialPath));
        Writer writer = Files.newBufferedWriter(path, encoding)) {
      writer.write(header);
      long offset = 0;
      for (Entry entry : entries) {
        writer.write(readText(rows, entry.startOffset - offset));
        String text = readText(rows, entry.endOffset - entry.startOffset);
        if (!omittedRows.get(entry.rowNumber)) {
          writer.write(text);
        }
        offset = entry.endOffset;
      }
      writer.write(readText(rows, validLength - offset));
    }
    IOUtils.fsync(path, false);
    IOUtils.fsync(directory, true);
  }

  private static String readText(InputStream input, long byteCount) throws IOException {
    return new String(input.readNBytes(Math.toIntExact(byteCount)), UTF_8);
  }

  /** It follows the checkpoint of the load's completion. */
  void deletePartialFile() throws IOException {
    Files.deleteIfExists(partialPath);
    Files.deleteIfExists(entryPath);
  }
}
