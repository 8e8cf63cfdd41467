package io.cedarline.cli.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.commons.codec.digest.DigestUtils;

/** The content of a file at one moment. */
record FileSnapshot(Path path, long size, FileTime modifiedTime, String contentHash) {
  static FileSnapshot capture(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("[" + file + "] does not exist, or is not a regular file");
    }
    try (InputStream content = Files.newInputStream(file)) {
      return new FileSnapshot(
          file.toRealPath(),
          Files.size(file),
          Files.getLastModifiedTime(file),
          DigestUtils.sha256Hex(content));
    }
  }

  void checkUnchanged() {
    try {
      if (Files.size(path) != size || !Files.getLastModifiedTime(path).equals(modifiedTime)) {
        throw new IOException("[" + path + "] was modified during the load");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
