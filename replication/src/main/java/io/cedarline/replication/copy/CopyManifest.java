package io.cedarline.replication.copy;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.raft.LogPosition;
import java.util.Arrays;
import java.util.List;

/**
 * Describes one copy of a replica.
 *
 * @param lastPosition the last entry of the copied log that is known to be committed
 */
public record CopyManifest(long sessionId, LogPosition lastPosition, List<FileEntry> files) {
  /** The subdirectory of a copy that holds the state machine's files. */
  public static final String STATE_DIRECTORY = "state";

  /** The subdirectory of a copy that holds the log's files. */
  public static final String LOG_DIRECTORY = "log";

  /** A file, by its path relative to the copy's directory, with the CRC32C of its content. */
  public record FileEntry(String name, long size, int checksum) {
    static FileEntry read(BinaryReader input) {
      String name = input.readString();
      if (Arrays.stream(name.split("/", -1))
          .anyMatch(part -> part.isEmpty() || part.equals(".."))) {
        throw new CorruptDataException("file name [" + name + "] leaves the copy's directory");
      }
      return new FileEntry(name, input.readVarLong(), input.readInt());
    }

    void write(BinaryWriter output) {
      output.writeString(name).writeVarLong(size).writeInt(checksum);
    }
  }

  static CopyManifest read(BinaryReader input) {
    return new CopyManifest(
        input.readLong(), LogPosition.read(input), input.readList(FileEntry::read));
  }

  void write(BinaryWriter output) {
    lastPosition.write(output.writeLong(sessionId));
    output.writeList(files, FileEntry::write);
  }

  long getTotalByteCount() {
    return files.stream().mapToLong(FileEntry::size).sum();
  }
}
