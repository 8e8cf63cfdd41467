package io.cedarline.server.node;

import io.cedarline.common.file.Directories;
import io.cedarline.common.id.NodeId;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Ties a data directory to one node name, because its replicas vote under that name. The name is
 * that of an empty file, {@code NAME.owner}, which has no content to tear or damage.
 */
final class DataDirectoryOwner {
  private static final String SUFFIX = ".owner";

  private DataDirectoryOwner() {}

  /** Records {@code node} as the owner, or throws if {@code directory} has another. */
  static void claimDirectory(Path directory, NodeId node) throws IOException {
    Directories.createMissingDirectory(directory);
    Path ownFile = directory.resolve(node + SUFFIX);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        if (!file.equals(ownFile)) {
          throw new IllegalArgumentException(
              "[name] is [%s], but the data directory belongs to another node: found [%s]"
                  .formatted(node, file));
        }
      }
    }
    if (!Files.exists(ownFile)) {
      Files.write(ownFile, new byte[0]);
    }
  }
}
