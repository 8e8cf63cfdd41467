package io.cedarline.common.text;

/** Matches names against patterns in which {@code *} stands for any run of characters. */
public final class Wildcards {
  private Wildcards() {}

  /** Returns whether {@code pattern} matches all of {@code text}, without backtracking. */
  public static boolean matches(String pattern, String text) {
    if (pattern.indexOf('*') < 0) {
      return pattern.equals(text);
    }
    String[] literals = pattern.split("\\*", -1);
    if (!text.startsWith(literals[0])) {
      return false;
    }
    int offset = literals[0].length();
    for (int i = 1; i < literals.length - 1; i++) {
      int match = text.indexOf(literals[i], offset);
      if (match < 0) {
        return false;
      }
      offset = match + literals[i].length();
    }
    String suffix = literals[literals.length - 1];
    return text.length() - offset >= suffix.length() && text.endsWith(suffix);
  }
}
