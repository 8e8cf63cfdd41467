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
