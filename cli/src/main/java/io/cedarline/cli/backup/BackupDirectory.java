package io.cedarline.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.file.Directories;
import io.cedarline.common.json.Json;
import io.cedarline.shard.backup.BackupRows;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The files of one backup. Thread-safe.
 *
 * <p>{@code index-I-part-P.gz} is a gzip stream of pages, each after its length (4 bytes,
 * big-endian), and a length of 0. {@code manifest.json} is a {@link Manifest}. {@code aliases.json}
 * has all members of its aliases, in the form of {@code GET /_alias}. {@code SHA256SUMS} has the
 * digest of every other file in the format of {@code sha256sum}. It is written last and atomically,
 * so a backup is complete exactly if it exists. No file name comes from a file.
 */
final class BackupDirectory {
  private static final String MANIFEST = "manifest.json";
  private static final String ALIASES = "aliases.json";
  private static final String CHECKSUMS = "SHA256SUMS";
  private static final int BUFFER_BYTES = 1 << 16;

  /** Yields the pages of a part, and then null. */
  @FunctionalInterface
  interface PageSource {
    byte @Nullable [] readPage() throws IOException;
  }

  /** Receives the pages of a part. */
  @FunctionalInterface
  interface PageSink {
    void acceptPage(byte[] page) throws IOException;
  }

  @FunctionalInterface
  private interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  private final Path directory;
  private final Map<String, String> digestsByFileName = new ConcurrentSkipListMap<>();

  private BackupDirectory(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /** Starts a backup in a directory that is empty or does not exist. */
  static BackupDirectory create(Path directory) throws IOException {
    Directories.createMissingDirectory(directory);
    try (Stream<Path> files = Files.list(directory)) {
      if (files.findAny().isPresent()) {
        throw new IOException("directory [" + directory + "] is not empty");
      }
    }
    return new BackupDirectory(directory);
  }

  /** Opens a backup that was completed. */
  static BackupDirectory open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("[" + directory + "] is not a directory");
    }
    if (!Files.exists(directory.resolve(CHECKSUMS))) {
      throw new IOException(
          "[%s] has no %s: the backup was interrupted, is still running, or is in another directory"
              .formatted(directory, CHECKSUMS));
    }
    BackupDirectory backup = new BackupDirectory(directory);
    for (String line :
        Files.readAllLines(directory.resolve(CHECKSUMS), StandardCharsets.ISO_8859_1)) {
      String[] fields = line.split("  ", 2);
      if (fields.length != 2) {
        throw backup.createDamageError(CHECKSUMS, "has a line without a digest and a file name");
      }
      backup.digestsByFileName.put(fields[1], fields[0]);
    }
    return backup;
  }

  private static String formatPartName(int indexNumber, int partNumber) {
    return String.format(Locale.ROOT, "index-%d-part-%04d.gz", indexNumber, partNumber);
  }

  void writePart(int indexNumber, int partNumber, PageSource source) throws IOException {
    writeFile(
        formatPartName(indexNumber, partNumber),
        file -> {
          try (DataOutputStream output = new DataOutputStream(new FastGzipStream(file))) {
            for (byte[] page = source.readPage(); page != null; page = source.readPage()) {
              output.writeInt(page.length);
              output.write(page);
            }
            output.writeInt(0);
          }
        });
  }

  /** Makes the backup complete and durable. */
  void complete(Manifest manifest, JsonNode aliasesByIndex) throws IOException {
    writeJson(MANIFEST, manifest);
    writeJson(ALIASES, aliasesByIndex);
    StringBuilder lines = new StringBuilder();
    digestsByFileName.forEach(
        (name, digest) -> lines.append(digest).append("  ").append(name).append('\n'));
    String temporaryName = CHECKSUMS + ".tmp";
    writeFile(temporaryName, file -> file.write(lines.toString().getBytes(UTF_8)));
    IOUtils.fsync(directory, true);
    Files.move(
        directory.resolve(temporaryName),
        directory.resolve(CHECKSUMS),
        StandardCopyOption.ATOMIC_MOVE);
    IOUtils.fsync(directory, true);
    IOUtils.fsync(Objects.requireNonNullElse(directory.getParent(), directory), true);
  }

  private void writeJson(String name, Object value) throws IOException {
    writeFile(name, file -> Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file, value));
  }

  private void writeFile(String name, Content content) throws IOException {
    Path file = directory.resolve(name);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    MessageDigest digest = DigestUtils.getSha256Digest();
    try (OutputStream output = new DigestOutputStream(Files.newOutputStream(file), digest)) {
      content.writeTo(output);
    }
    IOUtils.fsync(file, false);
    digestsByFileName.put(name, HexFormat.of().formatHex(digest.digest()));
  }

  Manifest readManifest() throws IOException {
    return Manifest.parse(readJson(MANIFEST));
  }

  /** Returns null for a backup by release 0.2.0 or earlier. */
  @Nullable ObjectNode readAliases() throws IOException {
    return digestsByFileName.containsKey(ALIASES) ? readJson(ALIASES) : null;
  }

  private ObjectNode readJson(String name) throws IOException {
    verifyFile(name);
    return Json.parseEnvelope(Files.readAllBytes(directory.resolve(name)), ErrorType.PARSING, name);
  }

  void verifyPart(int indexNumber, int partNumber) throws IOException {
    verifyFile(formatPartName(indexNumber, partNumber));
  }

  private void verifyFile(String name) throws IOException {
    String expected = digestsByFileName.get(name);
    if (expected == null) {
      throw createDamageError(name, "is not listed in " + CHECKSUMS);
    }
    if (!Files.isRegularFile(directory.resolve(name))) {
      throw createDamageError(name, "is missing");
    }
    try (InputStream input = Files.newInputStream(directory.resolve(name))) {
      if (!DigestUtils.sha256Hex(input).equals(expected)) {
        throw createDamageError(name, "does not match its SHA-256 digest in " + CHECKSUMS);
      }
    }
  }

  void readPart(int indexNumber, int partNumber, PageSink sink) throws IOException {
    try (PartReader reader = openPart(indexNumber, partNumber)) {
      for (byte[] page = reader.readPage(); page != null; page = reader.readPage()) {
        sink.acceptPage(page);
      }
    }
  }

  PartReader openPart(int indexNumber, int partNumber) throws IOException {
    return new PartReader(formatPartName(indexNumber, partNumber));
  }

  /** An open part. One thread owns an instance. */
  final class PartReader implements PageSource, Closeable {
    private final String name;
    private final InputStream file;
    private @Nullable DataInputStream input;

    private PartReader(String name) throws IOException {
      this.name = name;
      file = Files.newInputStream(directory.resolve(name));
    }

    @Override
    public byte @Nullable [] readPage() throws IOException {
      try {
        if (input == null) {
          input = new DataInputStream(new GZIPInputStream(file, BUFFER_BYTES));
        }
        int length = input.readInt();
        if (length < 0 || length > BackupRows.MAX_BYTE_COUNT) {
          throw createDamageError(name, "has a page of " + length + " bytes");
        }
        byte[] page = new byte[length];
        input.readFully(page);
        return length == 0 ? null : page;
      } catch (EOFException _) {
        throw createDamageError(name, "ends before its last page");
      }
    }

    @Override
    public void close() throws IOException {
      IOUtils.close(input, file);
    }
  }

  private IOException createDamageError(String fileName, String problem) {
    return new IOException(
        "the backup is damaged: [" + directory.resolve(fileName) + "] " + problem);
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
