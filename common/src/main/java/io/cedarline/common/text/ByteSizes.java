package io.cedarline.common.text;

import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses sizes as the OpenSearch API spells them, such as {@code 64mb}. Units are powers of two.
 */
public final class ByteSizes {
  /** Describes valid input, for error messages. */
  public static final String FORMAT = "a whole number and a unit (b, kb, mb, gb or tb)";

  private static final Pattern BYTE_SIZE = Pattern.compile("(\\d{1,18})\\s*(b|kb|mb|gb|tb)");

  private ByteSizes() {}

  /** Returns the number of bytes, or empty if {@code text} is invalid or too large. */
  public static OptionalLong parse(String text) {
    Matcher matcher = BYTE_SIZE.matcher(text.equals("0") ? "0b" : text.toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      int shift = 10 * "bkmgt".indexOf(matcher.group(2).charAt(0));
      long count = Long.parseLong(matcher.group(1));
      if (count <= Long.MAX_VALUE >> (shift + 1)) {
        return OptionalLong.of(count << shift);
      }
    }
    return OptionalLong.empty();
  }
}
