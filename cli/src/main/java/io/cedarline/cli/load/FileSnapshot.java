package io.cedarline.cli.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The content of a file at one moment.
 *
 * @param path {@code givenPath} with links resolved
 */
record FileSnapshot(
    Path givenPath, Path path, long size, FileTime modifiedTime, String contentHash) {
  static FileSnapshot capture(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("[" + file + "] does not exist, or is not a regular file");
    }
    Path path = file.toRealPath();
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    try (InputStream content = Files.newInputStream(path)) {
      return new FileSnapshot(
          file.toAbsolutePath().normalize(),
          path,
          attributes.size(),
          attributes.lastModifiedTime(),
          DigestUtils.sha256Hex(content));
    }
  }

  Set<String> getPaths() {
    return Set.copyOf(List.of(givenPath.toString(), path.toString()));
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
