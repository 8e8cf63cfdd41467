package io.cedarline.cli.input;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.text.Format;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A spelling of dates, each with an optional time and offset. It converts them to ISO 8601. */
final class DateStyle implements Spelling {
  static final DateStyle ISO = new DateStyle("yyyy-M-d");

  static final List<DateStyle> COMMON_STYLES =
      Stream.of(
              "yyyy-M-d",
              "yyyy/M/d",
              "d/M/yyyy",
              "M/d/yyyy",
              "d.M.yyyy",
              "d-M-yyyy",
              "M-d-yyyy",
              "d MMM yyyy",
              "d MMMM yyyy",
              "d-MMM-yyyy",
              "MMM d, yyyy",
              "MMMM d, yyyy")
          .map(DateStyle::new)
          .toList();

  private final String pattern;
  private final Format format;

  DateStyle(String pattern) {
    this.pattern = pattern;
    format =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(pattern)
            .appendPattern("[ h:mm[:ss] a]")
            .optionalStart()
            .appendPattern("['T'][ ]H:mm[:ss]")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("[XXX][X]")
            .optionalEnd()
            .parseDefaulting(ChronoField.ERA, 1)
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT)
            .toFormat();
  }

  @Override
  public @Nullable JsonNode parseValue(String text) {
    ParsePosition position = new ParsePosition(0);
    TemporalAccessor parsed = (TemporalAccessor) format.parseObject(text, position);
    LocalDate date = parsed == null ? null : parsed.query(TemporalQueries.localDate());
    if (parsed == null || date == null || position.getIndex() < text.length()) {
      return null;
    }
    LocalTime time = parsed.query(TemporalQueries.localTime());
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    if (time == null) {
      return TextNode.valueOf(ISO_LOCAL_DATE.format(date));
    }
    return TextNode.valueOf(
        offset == null
            ? ISO_LOCAL_DATE_TIME.format(date.atTime(time))
            : ISO_OFFSET_DATE_TIME.format(date.atTime(time).atOffset(offset)));
  }

  @Override
  public String describeOption() {
    return "--date-format '" + pattern + "'";
  }
}
