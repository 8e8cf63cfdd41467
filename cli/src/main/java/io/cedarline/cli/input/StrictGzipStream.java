package io.cedarline.cli.input;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Refuses bytes after the last member, because the JDK takes a damaged header of a later member for
 * the end of the file. One thread owns it.
 */
final class StrictGzipStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final SeekableByteChannel file;
  private long bufferEndPosition;

  StrictGzipStream(SeekableByteChannel file, int bufferBytes) throws IOException {
    super(Channels.newInputStream(file), bufferBytes);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferEndPosition = file.position();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = super.read(buffer, offset, length);
    long memberEnd = bufferEndPosition - inf.getRemaining() + TRAILER_BYTES;
    if (byteCount < 0 && memberEnd < file.size()) {
      throw new ZipException("the bytes from offset " + memberEnd + " are not a gzip member");
    }
    return byteCount;
  }
}
