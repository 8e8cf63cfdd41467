package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;

/**
 * Collects one request body within the limits. It reserves memory as bytes arrive, so a declared
 * length alone holds nothing. One thread at a time owns an instance.
 */
final class BodyBuffer {

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final int INFLATE_STEP_BYTES = 16 << 10;

  private final RequestMemory memory;
  private final int maxBytes;
  private int maxCapacity;
  private byte[] bytes = new byte[0];
  private int size;

  /** {@code declaredLength} is negative for a chunked body. */
  BodyBuffer(RequestMemory memory, int maxBytes, long declaredLength) {
    this.memory = memory;
    this.maxBytes = maxBytes;
    checkLength(declaredLength);
    maxCapacity = declaredLength < 0 ? maxBytes : (int) declaredLength;
  }

  private void checkLength(long length) {
    if (length > maxBytes) {
      throw new CedarlineException(
          ErrorType.CONTENT_TOO_LONG, "request body exceeds the limit of " + maxBytes + " bytes");
    }
  }

  int size() {
    return size;
  }

  void append(ByteBuf content) {
    int length = content.readableBytes();
    checkLength((long) size + length);
    if (size + length > bytes.length) {
      int capacity = (int) Math.max(size + length, Math.min(2L * bytes.length, maxCapacity));
      memory.reserveForBody(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, size, length);
    size += length;
  }

  /** Replaces gzip content with its inflated form, to which the limits apply again. */
  void inflate() {
    InputStream compressed = new ByteArrayInputStream(bytes, 0, size);
    memory.releaseBody();
    bytes = new byte[0];
    size = 0;
    maxCapacity = maxBytes;
    byte[] step = new byte[INFLATE_STEP_BYTES];
    try (InputStream input = new GZIPInputStream(compressed, INFLATE_STEP_BYTES)) {
      for (int count = input.read(step); count >= 0; count = input.read(step)) {
        append(Unpooled.wrappedBuffer(step, 0, count));
      }
    } catch (IOException e) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "request body is not valid gzip: " + e, e);
    }
  }

  /** Hands over the content, without a byte order mark. The memory stays reserved. */
  byte[] takeContent() {
    int markLength = BYTE_ORDER_MARK.length;
    boolean hasMark =
        size >= markLength && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength);
    int start = hasMark ? markLength : 0;
    byte[] content =
        start == 0 && size == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, size);
    bytes = new byte[0];
    return content;
  }
}
