package io.cedarline.common.runtime;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations as the OpenSearch API spells them, such as {@code 500ms} or {@code 24h}. */
public final class TimeValues {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,12})\\s*([a-z]+)");

  /** Keeps a deadline in nanoseconds within the range of a long. */
  private static final Duration MAXIMUM = Duration.ofDays(36_500);

  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "nanos", ChronoUnit.NANOS,
          "micros", ChronoUnit.MICROS,
          "ms", ChronoUnit.MILLIS,
          "s", ChronoUnit.SECONDS,
          "m", ChronoUnit.MINUTES,
          "h", ChronoUnit.HOURS,
          "d", ChronoUnit.DAYS);

  private TimeValues() {}

  /** Parses a non-negative duration; an error names the parameter or setting {@code name}. */
  public static Duration parse(String name, String text) {
    requireUnambiguous(name, text);
    return parseStored(name, text);
  }

  /** Returns whether the unit is {@code M}, which means months in date math. */
  public static boolean isAmbiguous(String text) {
    return text.strip().endsWith("M");
  }

  /** Throws if {@link #isAmbiguous}. */
  public static void requireUnambiguous(String name, String text) {
    if (isAmbiguous(text)) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          ("failed to parse [%s] with value [%s] as a time value: the unit [M] is not supported;"
                  + " use [m] for minutes, or [d] for a number of days")
              .formatted(name, text));
    }
  }

  /** As {@link #parse}, but {@code M} means minutes, as for the releases that stored it. */
  public static Duration parseStored(String name, String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (normalized.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = FORMAT.matcher(normalized);
    ChronoUnit unit = matcher.matches() ? UNITS.get(matcher.group(2)) : null;
    if (unit != null) {
      Duration duration = Duration.of(Long.parseLong(matcher.group(1)), unit);
      if (duration.compareTo(MAXIMUM) <= 0) {
        return duration;
      }
    }
    throw new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT,
        ("failed to parse [%s] with value [%s] as a time value: expected a whole number and a unit"
                + " (nanos, micros, ms, s, m, h or d), at most %dd")
            .formatted(name, text, MAXIMUM.toDays()));
  }
}
