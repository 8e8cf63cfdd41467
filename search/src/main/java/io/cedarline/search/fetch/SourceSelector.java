package io.cedarline.search.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.json.Json;
import io.cedarline.common.text.Wildcards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Copies the fields that a {@link SourceFilter} selects, as bytes. Sources were validated when they
 * were written, so it only looks for the ends of values. One thread owns an instance.
 */
final class SourceSelector {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final List<String> includes;
  private final List<String> excludes;

  /** Has the bit of each byte, modulo 64, with which a selected top-level key can start. */
  private final long firstByteMask;

  private byte[] source = new byte[0];
  private int position;
  private byte[] output = new byte[0];
  private int length;

  SourceSelector(List<String> includes, List<String> excludes) {
    this.includes = includes;
    this.excludes = excludes;
    long mask = includes.isEmpty() ? -1 : (1L << '\\') | (1L << '"');
    for (String pattern : includes) {
      boolean isPlain = !pattern.isEmpty() && pattern.charAt(0) != '*' && pattern.charAt(0) < 128;
      mask |= isPlain ? 1L << pattern.charAt(0) : -1;
    }
    firstByteMask = mask;
  }

  byte[] select(byte[] json) {
    source = json;
    position = 0;
    length = 0;
    if (output.length < json.length) {
      output = new byte[json.length];
    }
    peekToken();
    copyObject("", includes.isEmpty(), firstByteMask);
    return Arrays.copyOf(output, length);
  }

  /** Returns whether the copy has a field. */
  private boolean copyObject(String prefix, boolean parentIncluded, long keyMask) {
    output[length++] = source[position++];
    int firstField = length;
    while (peekToken() != '}') {
      int keyStart = position;
      skipString();
      int keyEnd = position;
      peekToken();
      if ((keyMask >>> source[keyStart + 1] & 1) == 0) {
        skipValue();
        continue;
      }
      String key = decodeKey(keyStart, keyEnd);
      String path = prefix.isEmpty() ? key : prefix + key;
      if (matchesPathOrAncestor(excludes, path, prefix.length())) {
        skipValue();
        continue;
      }
      int fieldStart = length;
      separateFrom(firstField);
      copyBytes(keyStart, keyEnd);
      output[length++] = ':';
      boolean included = parentIncluded || matchesPathOrAncestor(includes, path, prefix.length());
      if (!copyValue(path, included, included)) {
        length = fieldStart;
      }
    }
    return closeContainer(firstField);
  }

  /** Returns whether the copy has an element. */
  private boolean copyArray(String path, boolean included) {
    output[length++] = source[position++];
    int firstElement = length;
    while (peekToken() != ']') {
      int elementStart = length;
      separateFrom(firstElement);
      if (!copyValue(path, included, included && isEmptyContainer())) {
        length = elementStart;
      }
    }
    return closeContainer(firstElement);
  }

  /** Returns whether the copy is to be kept. */
  private boolean copyValue(String path, boolean included, boolean keepsEmpty) {
    byte first = source[position];
    if ((first != '{' && first != '[') || (included && excludes.isEmpty())) {
      int start = position;
      skipValue();
      if (included) {
        copyBytes(start, position);
      }
      return included;
    }
    boolean hasContent =
        first == '{' ? copyObject(path + ".", included, -1) : copyArray(path, included);
    return hasContent || keepsEmpty;
  }

  private boolean isEmptyContainer() {
    int start = position++;
    boolean empty = (source[start] == '{' || source[start] == '[') && isContainerEnd(peekToken());
    position = start;
    return empty;
  }

  private static boolean isContainerEnd(byte token) {
    return token == '}' || token == ']';
  }

  private void separateFrom(int contentStart) {
    if (length > contentStart) {
      output[length++] = ',';
    }
  }

  private boolean closeContainer(int contentStart) {
    boolean hasContent = length > contentStart;
    output[length++] = source[position++];
    return hasContent;
  }

  private void copyBytes(int start, int end) {
    System.arraycopy(source, start, output, length, end - start);
    length += end - start;
  }

  /** Skips white space and separators, and returns the byte after them. */
  private byte peekToken() {
    byte next = source[position];
    while (next <= ' ' || next == ',' || next == ':') {
      next = source[++position];
    }
    return next;
  }

  private void skipValue() {
    int depth = 0;
    do {
      byte token = peekToken();
      if (token == '"') {
        skipString();
      } else if (token == '{' || token == '[' || isContainerEnd(token)) {
        depth += isContainerEnd(token) ? -1 : 1;
        position++;
      } else {
        while (token > ' ' && token != ',' && !isContainerEnd(token)) {
          token = source[++position];
        }
      }
    } while (depth > 0);
  }

  private void skipString() {
    int index = findQuoteOrEscape(position + 1);
    while (source[index] == '\\') {
      index = findQuoteOrEscape(index + 2);
    }
    position = index + 1;
  }

  /** Examines eight bytes at a time, because long texts are most of a source. */
  private int findQuoteOrEscape(int start) {
    int index = start;
    for (; index + Long.BYTES <= source.length; index += Long.BYTES) {
      long word = (long) WORDS.get(source, index);
      long matches = markFirstByte(word, '"') | markFirstByte(word, '\\');
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (source[index] != '"' && source[index] != '\\') {
      index++;
    }
    return index;
  }

  /**
   * The lowest set bit of the result lies in the first byte of {@code word} that is {@code value}.
   */
  private static long markFirstByte(long word, char value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  private String decodeKey(int start, int end) {
    String key = new String(source, start + 1, end - start - 2, UTF_8);
    if (key.indexOf('\\') < 0) {
      return key;
    }
    try {
      return Json.MAPPER.readValue(source, start, end - start, String.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A key that contains dots, from {@code keyOffset} in {@code path}, has implicit ancestors. */
  private static boolean matchesPathOrAncestor(List<String> patterns, String path, int keyOffset) {
    for (String pattern : patterns) {
      if (Wildcards.matches(pattern, path)) {
        return true;
      }
      for (int dot = path.indexOf('.', keyOffset); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        if (Wildcards.matches(pattern, path.substring(0, dot))) {
          return true;
        }
      }
    }
    return false;
  }
}
