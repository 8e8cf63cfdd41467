package io.cedarline.storage.disk;

import io.cedarline.common.codec.CorruptDataException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Thread-safe. */
public interface DiskFile extends AutoCloseable {
  long getSize();

  /**
   * Returns the {@code length} bytes at {@code position}.
   *
   * @throws CorruptDataException if the file ends before them
   */
  byte[] read(long position, int length);

  /** Writes all remaining bytes of {@code source}, extending the file if needed. */
  void write(long position, ByteBuffer source);

  /** Shortens the file to {@code size}, if it is longer. */
  void truncate(long size);

  /**
   * Makes the content and size durable. After a failure, unsynced writes may be lost permanently.
   */
  void force();

  @Override
  void close();

  /**
   * Extends the file to {@code size} with written zeros, so that later writes below {@code size}
   * need neither free space nor a file system journal commit.
   */
  default void preallocate(long size) {
    long position = getSize();
    byte[] zeros = new byte[Math.clamp(size - position, 0, 1 << 20)];
    for (; position < size; position += zeros.length) {
      write(position, ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, size - position)));
    }
  }
}
