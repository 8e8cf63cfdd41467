package io.cedarline.search.date;

import static java.time.temporal.ChronoField.CLOCK_HOUR_OF_AMPM;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Objects;
import java.util.OptionalLong;

/** A date spelled with calendar fields. Absent fields default to those of 1970-01-01T00:00. */
record CalendarSyntax(DateTimeFormatter parser, DateTimeFormatter printer) implements DateSyntax {
  @Override
  public OptionalLong parse(String text, ZoneId defaultZone, boolean roundUp) {
    try {
      // A mismatch is common, since formats have alternatives. This call reports it without
      // the cost of an exception.
      ParsePosition position = new ParsePosition(0);
      TemporalAccessor fields = (TemporalAccessor) parser.toFormat().parseObject(text, position);
      if (fields == null || position.getIndex() != text.length()) {
        return OptionalLong.empty();
      }
      LocalTime time =
          Objects.requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
      LocalDateTime dateTime = resolveDate(fields).atTime(time);
      if (roundUp) {
        dateTime = dateTime.plus(1, findPrecision(text)).minusNanos(1);
      }
      ZoneId zone = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), defaultZone);
      return OptionalLong.of(dateTime.atZone(zone).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  private static LocalDate resolveDate(TemporalAccessor fields) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    if (date != null) {
      return date;
    }
    int year = getField(fields, YEAR, getField(fields, YEAR_OF_ERA, 1970));
    return fields.isSupported(DAY_OF_YEAR)
        ? LocalDate.ofYearDay(year, fields.get(DAY_OF_YEAR))
        : LocalDate.of(year, getField(fields, MONTH_OF_YEAR, 1), getField(fields, DAY_OF_MONTH, 1));
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }

  /** Returns the smallest unit that {@code text} spells, or days if it has no time. */
  private ChronoUnit findPrecision(String text) {
    TemporalAccessor fields = parser.parseUnresolved(text, new ParsePosition(0));
    if (fields.isSupported(NANO_OF_SECOND)) {
      return ChronoUnit.NANOS;
    }
    if (fields.isSupported(SECOND_OF_MINUTE)) {
      return ChronoUnit.SECONDS;
    }
    if (fields.isSupported(MINUTE_OF_HOUR)) {
      return ChronoUnit.MINUTES;
    }
    boolean hasHour = fields.isSupported(HOUR_OF_DAY) || fields.isSupported(CLOCK_HOUR_OF_AMPM);
    return hasHour ? ChronoUnit.HOURS : ChronoUnit.DAYS;
  }

  @Override
  public String format(long epochMillis, ZoneId zone) {
    return printer.format(Instant.ofEpochMilli(epochMillis).atZone(zone));
  }
}
