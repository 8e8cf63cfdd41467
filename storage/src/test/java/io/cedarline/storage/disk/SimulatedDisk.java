package io.cedarline.storage.disk;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.SimulatedNamespace.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A disk in memory that keeps only the guarantees of {@link Disk}, with injectable faults. It is
 * deterministic for a given generator. Its state is guarded by {@code this}.
 */
public final class SimulatedDisk implements Disk {
  private static final Path ROOT = Path.of("/");
  private static final long UNLIMITED_BYTES = 1L << 40;
  private static final long NEVER = Long.MAX_VALUE;

  private final RandomGenerator random;
  private final SimulatedNamespace namespace = new SimulatedNamespace();
  private final Set<Path> lockedFiles = new HashSet<>();
  private final Map<Path, Long> unreadableOffsets = new HashMap<>();
  private long capacity = UNLIMITED_BYTES;
  private long operationCount;
  private long readByteCount;
  private long crashOperationNumber = NEVER;
  private Runnable crashListener;
  private boolean nextForceFails;
  private int processNumber;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Ends the process, as kill -9 does. Open files and locks end, and unsynced data stays. */
  public synchronized void killProcess() {
    processNumber++;
    lockedFiles.clear();
    crashOperationNumber = NEVER;
  }

  /** Ends the process, and drops a random part of the unsynced sectors and names. */
  public synchronized void losePower() {
    killProcess();
    namespace.losePower(random);
    listDistinctFiles().forEach(file -> file.losePower(random));
  }

  /**
   * Lets {@code count} more modifying operations succeed. All later ones throw {@link
   * SimulatedCrashError}, until {@link #killProcess} or {@link #losePower}.
   */
  public void crashAfterOperations(long count) {
    crashAfterOperations(count, () -> {});
  }

  /** As {@link #crashAfterOperations(long)}, and runs {@code listener} before each throw. */
  public synchronized void crashAfterOperations(long count, Runnable listener) {
    crashListener = listener;
    crashOperationNumber = operationCount + count;
  }

  /** Returns the number of modifying operations so far. */
  public synchronized long getOperationCount() {
    return operationCount;
  }

  public synchronized long getReadByteCount() {
    return readByteCount;
  }

  /** Makes the next {@link DiskFile#force} fail, after which its data never becomes durable. */
  public synchronized void failNextForce() {
    nextForceFails = true;
  }

  /** Makes reads of the byte at {@code offset} of {@code file} fail, until it is overwritten. */
  public synchronized void failReads(Path file, long offset) {
    unreadableOffsets.put(file, offset);
  }

  /** Cancels a crash and a failure of fsync that have not occurred yet. */
  public synchronized void cancelFaults() {
    crashOperationNumber = NEVER;
    nextForceFails = false;
  }

  /** Limits the total size of all files. */
  public synchronized void setCapacity(long byteCount) {
    capacity = byteCount;
  }

  public void removeCapacityLimit() {
    setCapacity(UNLIMITED_BYTES);
  }

  public synchronized long getUsedBytes() {
    return listDistinctFiles().stream().mapToLong(SimulatedFile::getSize).sum();
  }

  /** Returns the absolute paths of all files, sorted. */
  public synchronized List<Path> listAllFiles() {
    return namespace.listRecursively(ROOT).keySet().stream()
        .filter(path -> !isDirectory(path))
        .toList();
  }

  public synchronized void flipBit(Path file, long bitIndex) {
    namespace.get(file, SimulatedFile.class).flipBit(bitIndex);
  }

  /** Returns a new disk that durably holds what this one shows now, as a backup would. */
  public synchronized SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random);
    for (Path path : namespace.listRecursively(ROOT).keySet()) {
      if (namespace.find(path) instanceof SimulatedFile file) {
        try (DiskFile target = copy.create(path)) {
          target.write(0, ByteBuffer.wrap(file.read(0, file.getSize())));
          target.force();
        }
        copy.syncDirectory(path.getParent());
      } else {
        copy.createDirectories(path);
      }
    }
    copy.capacity = capacity;
    return copy;
  }

  private List<SimulatedFile> listDistinctFiles() {
    return namespace.listRecursively(ROOT).values().stream()
        .filter(SimulatedFile.class::isInstance)
        .map(SimulatedFile.class::cast)
        .distinct()
        .toList();
  }

  private void beginOperation() {
    if (operationCount >= crashOperationNumber) {
      crashListener.run();
      throw new SimulatedCrashError();
    }
    operationCount++;
  }

  @Override
  public synchronized DiskFile open(Path file) {
    return new OpenFile(file, namespace.get(file, SimulatedFile.class));
  }

  @Override
  public synchronized DiskFile create(Path file) {
    beginOperation();
    if (exists(file)) {
      namespace.get(file, SimulatedFile.class).truncate(0);
    } else {
      namespace.bind(file, new SimulatedFile());
    }
    return open(file);
  }

  @Override
  public synchronized boolean exists(Path path) {
    return namespace.find(path) != null;
  }

  @Override
  public synchronized boolean isDirectory(Path path) {
    return namespace.find(path) instanceof Directory;
  }

  @Override
  public synchronized List<Path> list(Path directory) {
    return namespace.list(directory);
  }

  @Override
  public synchronized void createDirectories(Path directory) {
    if (!isDirectory(directory)) {
      createDirectories(directory.getParent());
      beginOperation();
      requireAbsent(directory);
      namespace.bind(directory, new Directory());
      namespace.sync(directory.getParent());
    }
  }

  @Override
  public synchronized void rename(Path source, Path target) {
    beginOperation();
    requireNoEntries(target);
    namespace.rename(source, target);
  }

  @Override
  public synchronized void createLink(Path link, Path existingFile) {
    beginOperation();
    requireAbsent(link);
    namespace.bind(link, namespace.get(existingFile, SimulatedFile.class));
  }

  @Override
  public synchronized void delete(Path path) {
    beginOperation();
    requireNoEntries(path);
    if (exists(path)) {
      namespace.bind(path, null);
    }
  }

  private void requireAbsent(Path path) {
    if (exists(path)) {
      throw new UncheckedIOException(new FileAlreadyExistsException(path.toString()));
    }
  }

  private void requireNoEntries(Path path) {
    if (isDirectory(path) && !list(path).isEmpty()) {
      throw new UncheckedIOException(new DirectoryNotEmptyException(path.toString()));
    }
  }

  @Override
  public synchronized void syncDirectory(Path directory) {
    beginOperation();
    namespace.sync(directory);
  }

  @Override
  public synchronized long getUsableBytes(Path directory) {
    return capacity == UNLIMITED_BYTES ? capacity : Math.max(0, capacity - getUsedBytes());
  }

  @Override
  public synchronized Lock lock(Path file) {
    if (!lockedFiles.add(file)) {
      throw new UncheckedIOException(new IOException("[" + file + "] is locked"));
    }
    int owner = processNumber;
    return () -> unlock(file, owner);
  }

  private synchronized void unlock(Path file, int owner) {
    if (owner == processNumber) {
      lockedFiles.remove(file);
    }
  }

  private final class OpenFile implements DiskFile {
    private final int owner = processNumber;
    private final Path path;
    private final SimulatedFile file;
    private boolean closed;

    OpenFile(Path path, SimulatedFile file) {
      this.path = path;
      this.file = file;
    }

    private SimulatedFile getFile() {
      if (closed || owner != processNumber) {
        throw new UncheckedIOException(new IOException("[" + path + "] is closed"));
      }
      return file;
    }

    private boolean coversUnreadableOffset(long position, int length) {
      long offset = unreadableOffsets.getOrDefault(path, -1L);
      return position <= offset && offset < position + length;
    }

    @Override
    public long getSize() {
      synchronized (SimulatedDisk.this) {
        return getFile().getSize();
      }
    }

    @Override
    public byte[] read(long position, int length) {
      synchronized (SimulatedDisk.this) {
        if (position + length > getSize()) {
          throw new CorruptDataException("[" + path + "] ends before byte " + (position + length));
        }
        if (coversUnreadableOffset(position, length)) {
          throw new UncheckedIOException(new IOException("Input/output error"));
        }
        readByteCount += length;
        return file.read((int) position, length);
      }
    }

    @Override
    public void write(long position, ByteBuffer source) {
      synchronized (SimulatedDisk.this) {
        beginOperation();
        long growth = position + source.remaining() - getSize();
        long excess = growth <= 0 ? 0 : growth - getUsableBytes(ROOT);
        if (excess > 0) {
          if (excess < source.remaining()) {
            file.write((int) position, source.limit((int) (source.limit() - excess)));
          }
          throw new DiskFullException(path, new IOException("No space left on device"));
        }
        if (coversUnreadableOffset(position, source.remaining())) {
          unreadableOffsets.remove(path);
        }
        file.write((int) position, source);
      }
    }

    @Override
    public void truncate(long size) {
      synchronized (SimulatedDisk.this) {
        beginOperation();
        getFile().truncate((int) size);
      }
    }

    @Override
    public void force() {
      synchronized (SimulatedDisk.this) {
        beginOperation();
        if (nextForceFails) {
          nextForceFails = false;
          getFile().failForce();
          throw new UncheckedIOException(new IOException("fsync of [" + path + "] failed"));
        }
        getFile().force();
      }
    }

    @Override
    public void close() {
      synchronized (SimulatedDisk.this) {
        closed = true;
      }
    }
  }
}
