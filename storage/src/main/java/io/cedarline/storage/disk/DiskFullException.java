package io.cedarline.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** An operation failed for lack of space. A part of a write may have been stored. */
public final class DiskFullException extends UncheckedIOException {
  public DiskFullException(Path path, IOException cause) {
    this("[" + path + "]", cause);
  }

  public DiskFullException(String target, IOException cause) {
    super("no space is left for " + target, cause);
  }
}
