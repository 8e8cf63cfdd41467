package io.cedarline.search.analysis;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A user's regular expression, whose matchers throw a 400 after too many steps on {@link
 * MeteredText}. Immutable.
 */
public final class MeteredPattern {

  private final Pattern instrumented;

  /** Throws {@link IllegalArgumentException} if {@code expression} is invalid or unsupported. */
  public MeteredPattern(String expression, int flags) {
    Pattern original = Pattern.compile(expression, flags);
    instrumented =
        (flags & Pattern.LITERAL) != 0
            ? original
            : Pattern.compile(
                PatternProbes.insertProbes(expression, (flags & Pattern.COMMENTS) != 0),
                flags & ~Pattern.COMMENTS);
  }

  /** Returns the pattern without a limit, for text that a metered matcher has already passed. */
  Pattern getUnmetered() {
    return instrumented;
  }

  public Matcher createMatcher(CharSequence text) {
    return instrumented.matcher(new MeteredText(text)).useTransparentBounds(true);
  }
}
