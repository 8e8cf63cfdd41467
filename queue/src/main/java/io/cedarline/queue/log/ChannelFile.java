package io.cedarline.queue.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file on the real disk. Interrupting a thread that uses it closes it. */
public final class ChannelFile implements DataFile {
  /** The JDK copies each transfer through a direct buffer of its size, and caches it per thread. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;

  /** Opens or creates {@code path}. The caller syncs the directory. */
  public ChannelFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, CREATE, READ, WRITE);
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(length - done, MAX_TRANSFER_BYTES));
      int count = channel.read(part, position + done);
      if (count < 0) {
        throw new EOFException("[" + path + "] ends before position " + (position + length));
      }
      done += count;
    }
    return bytes;
  }

  @Override
  public void write(long position, ByteBuffer data) throws IOException {
    for (int done = 0; done < data.remaining(); ) {
      int length = Math.min(data.remaining() - done, MAX_TRANSFER_BYTES);
      done += channel.write(data.slice(data.position() + done, length), position + done);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void force() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
