package io.cedarline.common.text;

import io.cedarline.common.runtime.Cancellation;

/** Matches names against patterns in which {@code *} stands for any run of characters. */
public final class Wildcards {
  private Wildcards() {}

  /** Returns whether {@code pattern} matches all of {@code text}, without backtracking. */
  public static boolean matches(String pattern, String text) {
    Cancellation.countWork(1L + pattern.length() + text.length());
    int star = pattern.indexOf('*');
    if (star < 0) {
      return pattern.equals(text);
    }
    if (!text.regionMatches(0, pattern, 0, star)) {
      return false;
    }
    int offset = star;
    int literalStart = star + 1;
    while ((star = pattern.indexOf('*', literalStart)) >= 0) {
      int match = text.indexOf(pattern.substring(literalStart, star), offset);
      if (match < 0) {
        return false;
      }
      offset = match + star - literalStart;
      literalStart = star + 1;
    }
    int suffixLength = pattern.length() - literalStart;
    int suffixStart = text.length() - suffixLength;
    return suffixStart >= offset
        && text.regionMatches(suffixStart, pattern, literalStart, suffixLength);
  }
}
