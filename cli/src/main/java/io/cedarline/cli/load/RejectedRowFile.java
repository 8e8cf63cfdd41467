package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;

/**
 * The rejected records of one load, to correct and append. They gather in a partial file, whose
 * valid length is in the checkpoint. One thread at a time uses it.
 */
final class RejectedRowFile {
  private final Path directory;
  private final Path path;
  private final Path partialPath;

  RejectedRowFile(Path directory, UUID loadId, String extension) {
    this.directory = directory;
    path = directory.resolve("rejected-" + loadId + "." + extension).toAbsolutePath();
    partialPath = directory.resolve(loadId + ".partial");
  }

  Path getPath() {
    return path;
  }

  /** Replaces whatever follows {@code validLength} durably, and returns the new length. */
  long appendRows(long validLength, List<Rejection> rejections) throws IOException {
    if (rejections.isEmpty()) {
      return validLength;
    }
    try (FileChannel channel = openPartialFile(validLength)) {
      Writer writer = Channels.newWriter(channel, UTF_8);
      for (Rejection rejection : rejections) {
        writer.write(rejection.text().formatRecord());
      }
      writer.flush();
      channel.force(true);
      IOUtils.fsync(directory, true);
      return channel.position();
    }
  }

  private FileChannel openPartialFile(long validLength) throws IOException {
    if (partialPath.toFile().length() < validLength) {
      throw new IOException(
          "[%s] has lost rejected rows; run the load with another --state-directory to find them again"
              .formatted(partialPath));
    }
    return FileChannel.open(partialPath, CREATE, WRITE).truncate(validLength).position(validLength);
  }

  /** Writes the final file, unless there is no row or an earlier run has done so. */
  void finishFile(long validLength, String header, Charset encoding) throws IOException {
    if (validLength > 0 && (Files.exists(partialPath) || !Files.exists(path))) {
      openPartialFile(validLength).close();
      try (Reader rows = Files.newBufferedReader(partialPath);
          Writer writer = Files.newBufferedWriter(path, encoding)) {
        writer.write(header);
        rows.transferTo(writer);
      }
      IOUtils.fsync(path, false);
      IOUtils.fsync(directory, true);
    }
    Files.deleteIfExists(partialPath);
  }
}
