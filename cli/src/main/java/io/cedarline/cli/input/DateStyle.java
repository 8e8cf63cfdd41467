package io.cedarline.cli.input;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.text.Format;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A spelling of dates, each with an optional time and offset. It converts them to ISO 8601. */
final class DateStyle implements Spelling {
  static final String OPTION = "--date-format";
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

  private static final DateTimeFormatter ZONE_ABBREVIATION =
      DateTimeFormatter.ofPattern("z", Locale.ENGLISH);
  private static final DateTimeFormatter ZONE_NAME =
      DateTimeFormatter.ofPattern("zzzz", Locale.ENGLISH);

  /** Others, such as CST, IST and BST, stand for several zones. */
  private static final Pattern UNAMBIGUOUS_ABBREVIATION =
      Pattern.compile("UTC|GMT|(P|M|E|AK|AE|AC|AW|NZ)[SD]T|[WCE]ES?T|MSK|JST|KST|HKT|HST");

  /** The end of a range such as 10:00-12:00 has the syntax of an offset. */
  private static final Pattern TIME_RANGE = Pattern.compile(" \\d\\d?:\\d\\d ?-\\d\\d:\\d\\d$");

  /** The JDK's English locale lacks this abbreviation. */
  private static final Pattern SINGAPORE_TIME = Pattern.compile("(?i)\\bSGT\\b");

  private static final Pattern OFFSET_LETTER = Pattern.compile("[XxZzV]");
  private static final Pattern TWO_DIGIT_YEAR = Pattern.compile("(?<![yu])(yy|uu)(?![yu])");

  /** These letters read 24 as the year 24. */
  private static final Pattern UNPADDED_YEAR = Pattern.compile("(?<![yu])([yu]|yyy|uuu)(?![yu])");

  /** Spreadsheets read the years from 30 or from 50 on as 19xx, and {@code java.time} as 20xx. */
  private static final Pattern AMBIGUOUS_YEAR = Pattern.compile("20[3-9]\\d-");

  private final String pattern;
  private final Format format;

  DateStyle(String pattern) {
    this(pattern, null);
  }

  /** {@code baseYear} is the first of the 100 years that a two-digit year stands for. */
  DateStyle(String pattern, @Nullable Integer baseYear) {
    this.pattern = pattern;
    format =
        createBuilder(pattern, baseYear)
            .appendPattern("[ h:mm[:ss] a]")
            .optionalStart()
            .appendPattern("['T'][ ]H:mm[:ss]")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("[XXXXX][X][ XXX][ XX][' UTC']")
            .optionalEnd()
            .parseDefaulting(ChronoField.ERA, 1)
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT)
            .toFormat();
  }

  private static DateTimeFormatterBuilder createBuilder(
      String pattern, @Nullable Integer baseYear) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    if (baseYear == null) {
      return builder.appendPattern(pattern);
    }
    String[] parts = TWO_DIGIT_YEAR.split(pattern, -1);
    builder.appendPattern(parts[0]);
    for (int i = 1; i < parts.length; i++) {
      builder.appendValueReduced(ChronoField.YEAR_OF_ERA, 2, 2, baseYear).appendPattern(parts[i]);
    }
    return builder;
  }

  static boolean hasTwoDigitYear(String pattern) {
    return TWO_DIGIT_YEAR.matcher(pattern).find();
  }

  @Override
  public @Nullable JsonNode parseValue(String cell) {
    String text =
        pattern.contains("z") ? SINGAPORE_TIME.matcher(cell).replaceAll("Asia/Singapore") : cell;
    ParsePosition position = new ParsePosition(0);
    TemporalAccessor parsed = (TemporalAccessor) format.parseObject(text, position);
    LocalDate date = parsed == null ? null : parsed.query(TemporalQueries.localDate());
    if (parsed == null || date == null || position.getIndex() < text.length()) {
      return null;
    }
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null) {
      return hasTimeField(parsed) ? null : TextNode.valueOf(ISO_LOCAL_DATE.format(date));
    }
    ZoneId zone = parsed.query(TemporalQueries.zone());
    if (zone == null) {
      return TextNode.valueOf(ISO_LOCAL_DATE_TIME.format(date.atTime(time)));
    }
    if (TIME_RANGE.matcher(text).find() && !OFFSET_LETTER.matcher(pattern).find()) {
      return null;
    }
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    if (offset == null) {
      offset = findOffset(date.atTime(time), zone, text.toUpperCase(Locale.ROOT));
      // UTC is the default of a date field.
      if (ZoneOffset.UTC.equals(offset)) {
        return TextNode.valueOf(ISO_LOCAL_DATE_TIME.format(date.atTime(time)));
      }
    }
    return offset == null
        ? null
        : TextNode.valueOf(ISO_OFFSET_DATE_TIME.format(date.atTime(time).atOffset(offset)));
  }

  /** Returns whether {@code text} is a date with a two-digit year from 30 to 99. */
  boolean hasAmbiguousCentury(String text) {
    return hasTwoDigitYear(pattern)
        && parseValue(text) instanceof TextNode date
        && AMBIGUOUS_YEAR.matcher(date.asText()).lookingAt();
  }

  /** Returns whether {@code text} is a date whose year was read as written, without a century. */
  boolean lacksCentury(String text) {
    return UNPADDED_YEAR.matcher(pattern).find()
        && parseValue(text) instanceof TextNode date
        && date.asText().startsWith("0")
        && !text.contains(date.asText().substring(0, "yyyy".length()));
  }

  /** A pattern such as {@code hh:mm} without {@code a} has such fields, but resolves no time. */
  private static boolean hasTimeField(TemporalAccessor parsed) {
    return Arrays.stream(ChronoField.values())
        .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
  }

  /** Returns null unless the zone has exactly one offset at that time that fits the text. */
  private static @Nullable ZoneOffset findOffset(
      LocalDateTime dateTime, ZoneId zone, String upperCaseText) {
    List<ZoneOffset> offsets =
        zone.getRules().getValidOffsets(dateTime).stream()
            .filter(
                offset ->
                    hasZoneName(upperCaseText, ZonedDateTime.ofStrict(dateTime, offset, zone)))
            .toList();
    return offsets.size() == 1 ? offsets.getFirst() : null;
  }

  private static boolean hasZoneName(String upperCaseText, ZonedDateTime dateTime) {
    String abbreviation = ZONE_ABBREVIATION.format(dateTime);
    return (UNAMBIGUOUS_ABBREVIATION.matcher(abbreviation).matches()
            && upperCaseText.contains(abbreviation))
        || Stream.of(dateTime.getZone().getId(), ZONE_NAME.format(dateTime))
            .anyMatch(name -> upperCaseText.contains(name.toUpperCase(Locale.ROOT)));
  }

  @Override
  public String describeOption(String columnName) {
    return SpellingOption.formatArgument(OPTION, columnName, pattern);
  }
}
