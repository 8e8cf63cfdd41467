package io.cedarline.common.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.cedarline.common.codec.BinaryWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles JSON around values that are already UTF-8 JSON, without decoding them. The caller
 * supplies the punctuation. One thread owns an instance.
 */
public final class RawJsonWriter {
  private final BinaryWriter output;

  public RawJsonWriter(int initialCapacity) {
    output = new BinaryWriter(initialCapacity);
  }

  /** Returns an upper bound on the bytes that {@link #writeArray} writes. */
  public static int measureArray(List<byte[]> values) {
    return values.stream().mapToInt(value -> value.length + 1).sum() + 2;
  }

  /** Writes ASCII punctuation and field names as they are. Never pass user input. */
  public RawJsonWriter writeSyntax(String syntax) {
    return writeValue(syntax.getBytes(US_ASCII));
  }

  public RawJsonWriter writeNumber(long value) {
    return writeSyntax(Long.toString(value));
  }

  /** Writes a quoted and escaped string, or {@code null}. */
  public RawJsonWriter writeString(@Nullable String value) {
    if (value == null) {
      return writeSyntax("null");
    }
    output.writeByte('"');
    writeValue(
        isPlainAscii(value)
            ? value.getBytes(US_ASCII)
            : JsonStringEncoder.getInstance().quoteAsUTF8(value));
    output.writeByte('"');
    return this;
  }

  private static boolean isPlainAscii(String value) {
    for (int i = 0; i < value.length(); i++) {
      char character = value.charAt(i);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        return false;
      }
    }
    return true;
  }

  /** Writes one valid JSON value, or {@code null}. */
  public RawJsonWriter writeValue(byte @Nullable [] json) {
    if (json == null) {
      return writeSyntax("null");
    }
    output.writeRawBytes(json, 0, json.length);
    return this;
  }

  /** Writes an array of valid JSON values. */
  public RawJsonWriter writeArray(List<byte[]> values) {
    output.writeByte('[');
    for (int i = 0; i < values.size(); i++) {
      if (i > 0) {
        output.writeByte(',');
      }
      writeValue(values.get(i));
    }
    output.writeByte(']');
    return this;
  }

  public void clear() {
    output.clear();
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }
}
