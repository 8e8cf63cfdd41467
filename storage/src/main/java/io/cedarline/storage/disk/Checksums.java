package io.cedarline.storage.disk;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Bytes that are followed by their CRC32C (4 bytes, big-endian). */
public final class Checksums {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  private Checksums() {}

  /** Appends the checksum of everything in {@code output}, and returns a view of the result. */
  public static ByteBuffer appendChecksum(BinaryWriter output) {
    CRC32C checksum = new CRC32C();
    checksum.update(output.toByteBuffer());
    return output.writeInt((int) checksum.getValue()).toByteBuffer();
  }

  /** Returns whether the last 4 of the {@code length} bytes are the checksum of the others. */
  public static boolean isValid(byte[] bytes, int offset, int length) {
    int contentLength = length - CHECKSUM_BYTES;
    if (contentLength < 0) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, contentLength);
    return (int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(offset + contentLength);
  }

  /**
   * Returns a reader for the bytes before the checksum.
   *
   * @param source names the origin of the bytes in the error message
   * @throws CorruptDataException if the checksum does not match
   */
  public static BinaryReader verify(byte[] bytes, int offset, int length, Object source) {
    if (!isValid(bytes, offset, length)) {
      throw new CorruptDataException("checksum mismatch in [" + source + "]");
    }
    return new BinaryReader(bytes, offset, length - CHECKSUM_BYTES);
  }
}
