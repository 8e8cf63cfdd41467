package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.SpellingTally.Example;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the spelling of one column's dates, from its values and {@code --date-format}. Read-only
 * after the scan.
 */
final class DateProfile {
  private static final Pattern DOTTED_DATE = Pattern.compile("\\d\\d?\\.\\d\\d?\\.\\d{4}");
  private static final DateStyle DOTTED_DAY_FIRST = new DateStyle("d.M.yyyy");
  private static final DateStyle DOTTED_MONTH_FIRST = new DateStyle("M.d.yyyy");

  private final SpellingTally dottedDates =
      new SpellingTally(List.of(DOTTED_DAY_FIRST, DOTTED_MONTH_FIRST));
  private final String columnName;
  private final InputOptions options;
  private final @Nullable DateStyle customStyle;
  private final SpellingTally tally;
  private final boolean hasColumnPattern;
  private boolean matchesCustomStyle;
  private boolean conflictsWithIso;
  private @Nullable Example firstIsoOnly;
  private @Nullable Example firstOtherSpelling;
  private @Nullable Example firstAmbiguousYear;

  DateProfile(String columnName, InputOptions options) {
    SpellingOption<String> patterns = options.parseDatePatterns();
    this.options = options;
    this.columnName = columnName;
    String columnPattern = patterns.columnValues().get(columnName);
    hasColumnPattern = columnPattern != null;
    String pattern = columnPattern == null ? patterns.fileValue() : columnPattern;
    customStyle = pattern == null ? null : new DateStyle(pattern, options.baseYear);
    List<DateStyle> otherStyles =
        columnPattern == null ? DateStyle.COMMON_STYLES : List.of(DateStyle.ISO);
    tally =
        new SpellingTally(
            Stream.concat(Stream.ofNullable(customStyle), otherStyles.stream()).toList());
  }

  SpellingTally getTally() {
    return tally;
  }

  boolean hasColumnPattern() {
    return hasColumnPattern;
  }

  boolean matchesCustomStyle() {
    return matchesCustomStyle;
  }

  void addValue(Example value) {
    if (!hasColumnPattern && DOTTED_DATE.matcher(value.text()).lookingAt()) {
      dottedDates.addValue(value);
    }
    if (!tally.addValue(value) || customStyle == null) {
      return;
    }
    JsonNode customDate = customStyle.parseValue(value.text());
    JsonNode isoDate = DateStyle.ISO.parseValue(value.text());
    if (customDate != null) {
      matchesCustomStyle = true;
      conflictsWithIso |= isoDate != null && !isoDate.equals(customDate);
      if (firstAmbiguousYear == null
          && ((options.baseYear == null && customStyle.hasAmbiguousCentury(value.text()))
              || customStyle.lacksCentury(value.text()))) {
        firstAmbiguousYear = value;
      }
    } else if (isoDate != null && firstIsoOnly == null) {
      firstIsoOnly = value;
    } else if (isoDate == null && firstOtherSpelling == null) {
      firstOtherSpelling = value;
    }
  }

  /**
   * Returns the spelling that some values prove for the ambiguous ones, if no option selects it.
   */
  @Nullable Spelling findInferredSpelling() {
    return matchesCustomStyle ? null : tally.resolveAmbiguity();
  }

  /**
   * Dotted dates are read day first, which is ambiguous if more than typing errors disprove that.
   */
  private void checkDottedDates() {
    Example ambiguousDate = dottedDates.getFirstAmbiguous();
    long dayFirstCount = dottedDates.countProofs(DOTTED_DAY_FIRST);
    long monthFirstCount = dottedDates.countProofs(DOTTED_MONTH_FIRST);
    if (ambiguousDate != null
        && monthFirstCount > 0
        && !ColumnProfile.isPrevailing(dayFirstCount, dayFirstCount + monthFirstCount)) {
      options.reportAmbiguity(dottedDates.createAmbiguityError(columnName, ambiguousDate));
    }
  }

  /** Throws if a date is ambiguous, or disproves the pattern for the whole file. */
  ValueParser selectParser() {
    if (customStyle == null || !matchesCustomStyle) {
      checkDottedDates();
      return ValueParser.combine(List.of(tally.selectParser(columnName), DateStyle.ISO));
    }
    if (firstAmbiguousYear != null) {
      options.reportAmbiguity(
          Messages.createFileError(
              firstAmbiguousYear.line(),
              "column [%s] has %s, whose century is ambiguous; use yy in --date-format, and pass the first of its 100 years, as in --base-year 1950 for 1950 to 2049"
                  .formatted(columnName, Messages.quoteValue(firstAmbiguousYear.text()))));
    }
    Example contradiction =
        firstOtherSpelling == null && conflictsWithIso ? firstIsoOnly : firstOtherSpelling;
    if (contradiction != null && !hasColumnPattern) {
      throw tally.createContradiction(columnName, contradiction, customStyle);
    }
    return conflictsWithIso
        ? customStyle
        : ValueParser.combine(List.of(customStyle, DateStyle.ISO));
  }
}
