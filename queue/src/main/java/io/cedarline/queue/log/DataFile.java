package io.cedarline.queue.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Positional access to one file. Reads may run concurrently with each other and with a write. */
public interface DataFile extends Closeable {
  long getSize() throws IOException;

  /** Reads exactly {@code length} bytes. */
  byte[] read(long position, int length) throws IOException;

  void write(long position, ByteBuffer data) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes all earlier writes and truncations survive a power loss. */
  void force() throws IOException;
}
