package io.cedarline.cli.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The content of a file at one moment.
 *
 * @param path {@code givenPath} with links resolved
 * @param inode survives a rename. It includes the creation time, because inode numbers are reused.
 */
record FileSnapshot(
    Path givenPath, Path path, long size, FileTime modifiedTime, String inode, String contentHash) {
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
          Objects.requireNonNullElse(attributes.fileKey(), path) + "@" + attributes.creationTime(),
          DigestUtils.sha256Hex(content));
    }
  }

  Set<String> getPaths() {
    return Set.copyOf(List.of(givenPath.toString(), path.toString()));
  }

  /** Returns whether {@code givenPath} would resolve to {@code other} with other link targets. */
  boolean mayHaveResolvedTo(Path other) {
    for (Path prefix = givenPath; prefix != null; prefix = prefix.getParent()) {
      if (Files.isSymbolicLink(prefix)) {
        return prefix.equals(givenPath) || other.endsWith(prefix.relativize(givenPath));
      }
    }
    return false;
  }

  /**
   * Returns the files to which {@code givenPath} may have resolved, and whose paths differ from
   * {@code path} in one name, the oldest first. Unreadable directories are skipped.
   */
  List<Path> listLinkTargetCandidates() throws IOException {
    Map<Path, Long> modifiedTimes = new TreeMap<>();
    for (Path prefix = path;
        prefix.getParent() != null && !givenPath.startsWith(prefix);
        prefix = prefix.getParent()) {
      for (Path sibling : listReadableDirectory(prefix.getParent())) {
        Path candidate = sibling.resolve(prefix.relativize(path));
        if (!candidate.equals(path)
            && !candidate.equals(givenPath)
            && mayHaveResolvedTo(candidate)
            && Files.isRegularFile(candidate)) {
          modifiedTimes.put(candidate, candidate.toFile().lastModified());
        }
      }
    }
    return modifiedTimes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<Path> listReadableDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (FileSystemException _) {
      return List.of();
    }
  }

  boolean hasCopyAt(Path other) {
    try {
      return Files.isRegularFile(other)
          && Files.size(other) == size
          && capture(other).contentHash.equals(contentHash)
          && !Files.isSameFile(other, path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
