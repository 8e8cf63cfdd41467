package io.cedarline.queue.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file whose unsynced sectors survive a power loss at random. One thread owns it. */
final class MemoryFile implements DataFile {
  private static final int SECTOR_BYTES = 64;

  /** Runs before each change, and throws to fail it. */
  interface FaultHook {
    void beforeChange(String operation) throws IOException;
  }

  private byte[] content = new byte[0];
  private byte[] durable = new byte[0];
  private FaultHook hook = _ -> {};
  private long readByteCount;

  void setFaultHook(FaultHook newHook) {
    hook = newHook;
  }

  long getReadByteCount() {
    return readByteCount;
  }

  void flipBit(int position) {
    content[position] ^= 1;
    durable = content.clone();
  }

  void losePower(RandomGenerator random) {
    int shorter = Math.min(content.length, durable.length);
    int size = random.nextInt(shorter, Math.max(content.length, durable.length) + 1);
    byte[] survivor = Arrays.copyOf(durable, size);
    int writtenSize = Math.min(size, content.length);
    double survivalRate = random.nextDouble(1.3);
    for (int start = 0; start < writtenSize; start += SECTOR_BYTES) {
      if (random.nextDouble() < survivalRate) {
        System.arraycopy(
            content, start, survivor, start, Math.min(SECTOR_BYTES, writtenSize - start));
      }
    }
    content = survivor;
    durable = survivor.clone();
  }

  @Override
  public long getSize() {
    return content.length;
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    if (position + length > content.length) {
      throw new EOFException();
    }
    readByteCount += length;
    return Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public void write(long position, ByteBuffer data) throws IOException {
    int half = data.remaining() / 2;
    writePart((int) position, data.slice(data.position(), half));
    writePart((int) position + half, data.slice(data.position() + half, data.remaining() - half));
  }

  private void writePart(int position, ByteBuffer part) throws IOException {
    // A write within the first sector, which holds the file header, is atomic.
    if (position == 0 || position >= SECTOR_BYTES) {
      hook.beforeChange("write");
    }
    if (position + part.remaining() > content.length) {
      content = Arrays.copyOf(content, position + part.remaining());
    }
    part.get(content, position, part.remaining());
  }

  @Override
  public void truncate(long size) throws IOException {
    hook.beforeChange("truncate");
    content = Arrays.copyOf(content, (int) Math.min(size, content.length));
  }

  @Override
  public void force() throws IOException {
    hook.beforeChange("force");
    durable = content.clone();
  }

  @Override
  public void close() {}
}
