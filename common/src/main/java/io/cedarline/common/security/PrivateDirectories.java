package io.cedarline.common.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other users of a machine from stored documents and credentials, whatever the umask. */
public final class PrivateDirectories {
  private static final Logger logger = LoggerFactory.getLogger(PrivateDirectories.class);

  private PrivateDirectories() {}

  /** A mount point of another owner cannot be changed, and must not keep its data from opening. */
  public static void restrictToOwner(Path directory) {
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      logger.warn("cannot set the mode of [{}] to 0700: {}", directory, e.toString());
    }
  }
}
