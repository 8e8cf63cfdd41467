package io.cedarline.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarline.common.codec.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The real file system. Stateless. */
public final class FileSystemDisk implements Disk {
  /** The JDK copies a heap buffer through a cached direct buffer of the same size per thread. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The time in which a new file gets its final name, with timestamps of whole seconds. */
  private static final long MAX_CREATION_MILLIS = 1000;

  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");

  private interface Operation<T> {
    T run() throws IOException;
  }

  private interface Action {
    void run() throws IOException;
  }

  private static <T> T call(Path path, Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException("I/O on [" + path + "] failed: " + e, e);
    }
  }

  private static void run(Path path, Action action) {
    call(
        path,
        () -> {
          action.run();
          return path;
        });
  }

  /** Runs an operation that needs space. The JDK hides errno, so the usable space tells ENOSPC. */
  private static <T> T callAllocating(Path path, Operation<T> operation) {
    return call(
        path,
        () -> {
          try {
            return operation.run();
          } catch (IOException e) {
            if (Files.getFileStore(getParent(path)).getUsableSpace() < MAX_TRANSFER_BYTES) {
              throw new DiskFullException(path, e);
            }
            throw e;
          }
        });
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  @Override
  public DiskFile open(Path file) {
    return new ChannelFile(file, call(file, () -> FileChannel.open(file, READ, WRITE)));
  }

  @Override
  public DiskFile create(Path file) {
    return new ChannelFile(
        file,
        callAllocating(file, () -> FileChannel.open(file, READ, WRITE, CREATE, TRUNCATE_EXISTING)));
  }

  /** File systems reuse inode numbers, so the id also covers the creation time. */
  @Override
  public Optional<UUID> findFileId(Path path) {
    return call(
        path,
        () -> {
          String machineId =
              Files.isReadable(MACHINE_ID_FILE) ? Files.readString(MACHINE_ID_FILE) : "";
          String attributes =
              "%s %s %s"
                  .formatted(
                      machineId, Files.getAttribute(path, "unix:ino"), readCreationTime(path));
          return Optional.of(UUID.nameUUIDFromBytes(attributes.getBytes(UTF_8)));
        });
  }

  /**
   * If the file system stores no birth time, the JDK returns the modification time, which a copy
   * can keep; the parent directory then has equal times. A later change of the inode counts as a
   * creation there.
   */
  private static FileTime readCreationTime(Path path) throws IOException {
    BasicFileAttributes parent = Files.readAttributes(getParent(path), BasicFileAttributes.class);
    FileTime creationTime = (FileTime) Files.getAttribute(path, "creationTime");
    FileTime changeTime = (FileTime) Files.getAttribute(path, "unix:ctime");
    return parent.creationTime().equals(parent.lastModifiedTime())
            && changeTime.toMillis() - creationTime.toMillis() > MAX_CREATION_MILLIS
        ? changeTime
        : creationTime;
  }

  @Override
  public boolean exists(Path path) {
    return Files.exists(path);
  }

  @Override
  public boolean isDirectory(Path path) {
    return Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public List<Path> list(Path directory) {
    return call(
        directory,
        () -> {
          try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
          }
        });
  }

  @Override
  public void createDirectories(Path directory) {
    Path parent = getParent(directory);
    if (!Files.isDirectory(parent)) {
      createDirectories(parent);
    }
    callAllocating(directory, () -> Files.createDirectories(directory));
    syncDirectory(parent);
  }

  @Override
  public void rename(Path source, Path target) {
    callAllocating(target, () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void createLink(Path link, Path existingFile) {
    callAllocating(link, () -> Files.createLink(link, existingFile));
  }

  @Override
  public void delete(Path path) {
    run(path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncDirectory(Path directory) {
    run(
        directory,
        () -> {
          try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }

  @Override
  public long getUsableBytes(Path directory) {
    return call(directory, () -> Files.getFileStore(directory).getUsableSpace());
  }

  @Override
  public Lock lock(Path file) {
    FileChannel channel = callAllocating(file, () -> FileChannel.open(file, WRITE, CREATE));
    Lock lock = () -> run(file, channel::close);
    if (!call(file, () -> tryLock(channel))) {
      lock.close();
      throw new UncheckedIOException(
          new IOException("[" + file + "] is locked: another process uses this directory"));
    }
    return lock;
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private record ChannelFile(Path path, FileChannel channel) implements DiskFile {
    @Override
    public long getSize() {
      return call(path, channel::size);
    }

    @Override
    public byte[] read(long position, int length) {
      byte[] bytes = new byte[length];
      int offset = 0;
      while (offset < length) {
        ByteBuffer part =
            ByteBuffer.wrap(bytes, offset, Math.min(length - offset, MAX_TRANSFER_BYTES));
        long partPosition = position + offset;
        int byteCount = call(path, () -> channel.read(part, partPosition));
        if (byteCount < 0) {
          throw new CorruptDataException("[" + path + "] ends before byte " + (position + length));
        }
        offset += byteCount;
      }
      return bytes;
    }

    @Override
    public void write(long position, ByteBuffer source) {
      int start = source.position();
      while (source.hasRemaining()) {
        ByteBuffer part =
            source.slice(source.position(), Math.min(source.remaining(), MAX_TRANSFER_BYTES));
        long partPosition = position + source.position() - start;
        int byteCount = callAllocating(path, () -> channel.write(part, partPosition));
        source.position(source.position() + byteCount);
      }
    }

    @Override
    public void truncate(long size) {
      run(path, () -> channel.truncate(size));
    }

    @Override
    public void force() {
      run(path, () -> channel.force(false));
    }

    @Override
    public void close() {
      run(path, channel::close);
    }
  }
}
