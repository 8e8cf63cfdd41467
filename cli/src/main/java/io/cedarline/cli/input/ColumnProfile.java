package io.cedarline.cli.input;

import io.cedarline.cli.input.SpellingTally.Example;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What all the values of one column say about its type and spelling. Read-only after the scan. */
final class ColumnProfile {
  /** No number, date or boolean is longer. */
  private static final int MAX_TYPED_LENGTH = 48;

  private static final Set<String> NULL_MARKERS = Set.of("null", "nan", "n/a", "#n/a", "na", "\\n");

  /** The one null marker that is also a common value, as for North America or Namibia. */
  static final String AMBIGUOUS_MARKER = "na";

  /** Superscripts, fractions and circled numbers, which NFKC would turn into digits. */
  private static final Pattern NUMERIC_SYMBOL = Pattern.compile("\\p{No}");

  private static final Pattern DIGIT = Pattern.compile("\\d");
  private static final Pattern WHOLE_NUMBER = Pattern.compile("[-+]?\\d+([ ']\\d{3})*");

  /** As in postal codes and barcodes, which would change if they were stored as numbers. */
  private static final Pattern LEADING_ZERO = Pattern.compile("[-+\u2212]?0\\d");

  /** Too long for a {@code long}, or like 4471e2, which no program writes for a number. */
  private static final Pattern CODE = Pattern.compile("\\d{19,}|\\d{2,}[eE]\\d+");

  /** A number with a decimal comma that is also a list of two integers. */
  private static final Pattern INTEGER_PAIR = Pattern.compile("[1-9]\\d*,[1-9]\\d*");

  /** With two separators, the first separates thousands. */
  private static final Pattern GROUPED_NUMBER = Pattern.compile("[.,]\\d+[.,]");

  private static final Pattern THREE_DECIMALS = Pattern.compile("\\D*0?[.,]\\d{3}");

  /** From this ratio of ambiguous numbers to proofs, the proofs may be typing errors. */
  private static final int RARE_PROOF_RATIO = 10;

  /** No program writes both 12,500 and 12,50 as fractions of one column. */
  private static final int RARE_PROOF_RATIO_OF_PADDED_NUMBERS = 2;

  /** Measurements without trailing zeros have nine numbers like 1.234 for each like 1.23. */
  private static final int RARE_PROOF_RATIO_OF_MEASUREMENTS = 100;

  /** How MySQL writes a missing date. */
  private static final Pattern ZERO_DATE =
      Pattern.compile("0000-00-00([ T]00:00(:00(\\.0+)?)?Z?)?");

  private static final Pattern DECIMAL_COMMA = Pattern.compile("\\d,\\d\\d?(?![\\d,])");

  /** How a spreadsheet saves an integer of 12 or more digits, of which it keeps the first six. */
  private static final Pattern ROUNDED_INTEGER =
      Pattern.compile("-?\\d([.,]\\d{1,5})?E\\+(1[1-9]|[2-9]\\d)");

  /** The start of a date, also with a two-digit year or an unknown suffix. */
  private static final Pattern DATE_PREFIX =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d|(\\d\\d?/\\d\\d?/|\\d\\d\\.\\d\\d\\.|\\d\\d?-\\p{L}{3}-)(\\d\\d){1,2})($|["
              + " T])");

  /** The IPv4 addresses that are also numbers with points between their thousands. */
  private static final Pattern IP_ADDRESS =
      Pattern.compile("(1?\\d?\\d|2[0-4]\\d|25[0-5])(\\.([01]\\d\\d|2[0-4]\\d|25[0-5])){3}");

  /** A calling code or a phone number, which would lose its plus sign as a number. */
  private static final Pattern PHONE_NUMBER =
      Pattern.compile("\\+([\\d ]+|\\d{1,3}\\.\\d{9,}|\\d+(\\.\\d+){2,})");

  private static final int MAX_SAMPLE_COUNT = 100;

  private static final Pattern NUMBER_WITH_UNIT =
      Pattern.compile("\\p{Sc} ?\\d[\\d.,]*|\\d[\\d.,]*( ?[\\p{Sc}%]| \\p{L}{1,5})");

  private final String name;
  private final InputOptions options;
  private final List<String> samples = new ArrayList<>();
  private final SpellingTally numbers;
  private final DateProfile dates;
  private final @Nullable NumberStyle declaredNumberStyle;
  private final SpellingTally booleans = new SpellingTally(List.of(BooleanStyle.TRUE_FALSE));

  /** For each style, the first ambiguous number that has its group separator. */
  private final Map<NumberStyle, Example> ambiguousGroupings = new EnumMap<>(NumberStyle.class);

  private long valueCount;
  private long unitCount;
  private long datePrefixCount;
  private long addressCount;
  private long phoneNumberCount;
  private long letterTCount;
  private long letterFCount;
  private boolean hasUnitWithDecimalComma;
  private boolean hasText;
  private boolean hasCode;
  private boolean hasComma;
  private boolean hasCommaOutsideList;
  private boolean provesGrouping;
  private boolean provesThreeDecimals;
  private boolean hasAmbiguousTrailingZero;
  private boolean hasSignedQuantity;
  private boolean hasOnlyDigits = true;
  private @Nullable Example firstValue;
  private @Nullable Example firstAmbiguousMarker;

  private @Nullable Example firstRoundedInteger;

  ColumnProfile(String name, InputOptions options) {
    this.name = name;
    this.options = options;
    declaredNumberStyle = options.parseNumberStyles().columnValues().get(name);
    numbers =
        new SpellingTally(
            declaredNumberStyle == null
                ? List.of(NumberStyle.values())
                : List.of(declaredNumberStyle));
    dates = new DateProfile(name, options);
  }

  /**
   * Folds full-width digits and no-break spaces. Returns null if the text marks a missing value.
   */
  static @Nullable String normalizeTypedValue(String text) {
    if (NUMERIC_SYMBOL.matcher(text).find()) {
      return text;
    }
    String normalized = Normalizer.normalize(text, Normalizer.Form.NFKC).strip();
    return normalized.isEmpty()
            || isZeroDate(normalized)
            || NULL_MARKERS.contains(normalized.toLowerCase(Locale.ROOT))
        ? null
        : normalized;
  }

  /** Returns whether {@code text} can only stand for a missing value. */
  static boolean isNullMarker(String text) {
    return NULL_MARKERS.contains(text.toLowerCase(Locale.ROOT))
        && !text.equalsIgnoreCase(AMBIGUOUS_MARKER);
  }

  static boolean isZeroDate(String text) {
    return text.startsWith("0000") && ZERO_DATE.matcher(text).matches();
  }

  static boolean isRoundedInteger(String number) {
    return ROUNDED_INTEGER.matcher(number).matches();
  }

  static boolean hasLeadingZero(String number) {
    return LEADING_ZERO.matcher(number).lookingAt();
  }

  /** Returns whether a field of {@code type} gets no value. A text field keeps null markers. */
  boolean isEmptyAs(String type) {
    return Column.isText(type) ? !hasText : valueCount == 0;
  }

  void addValue(long line, String rawText) {
    hasText |= !rawText.isEmpty() && !rawText.equals(Column.SQL_NULL);
    String text = rawText.length() > MAX_TYPED_LENGTH ? rawText : normalizeTypedValue(rawText);
    if (text == null) {
      if (firstAmbiguousMarker == null && rawText.equalsIgnoreCase(AMBIGUOUS_MARKER)) {
        firstAmbiguousMarker = new Example(line, rawText);
      }
      return;
    }
    Example value = new Example(line, text);
    if (valueCount++ == 0) {
      firstValue = value;
    }
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(text.substring(0, Math.min(text.length(), MAX_TYPED_LENGTH)));
    }
    booleans.addValue(value);
    letterTCount += text.equals("t") ? 1 : 0;
    letterFCount += text.equals("f") ? 1 : 0;
    if (text.length() > MAX_TYPED_LENGTH || !DIGIT.matcher(text).find()) {
      numbers.addMisfit(value);
      dates.getTally().addMisfit(value);
      return;
    }
    if (NUMBER_WITH_UNIT.matcher(text).matches()) {
      unitCount++;
      hasUnitWithDecimalComma |= DECIMAL_COMMA.matcher(text).find();
    }
    if (numbers.addValue(value)) {
      boolean isAmbiguous = value.equals(numbers.getLastAmbiguous());
      hasAmbiguousTrailingZero |= isAmbiguous && text.endsWith("0");
      provesThreeDecimals |= !isAmbiguous && THREE_DECIMALS.matcher(text).matches();
      for (NumberStyle style : NumberStyle.values()) {
        if (isAmbiguous && style.hasGroupSeparator(text)) {
          ambiguousGroupings.putIfAbsent(style, value);
        }
      }
      hasCode |= hasLeadingZero(text) || CODE.matcher(text).matches();
      hasComma |= text.contains(",");
      hasCommaOutsideList |= text.contains(",") && !INTEGER_PAIR.matcher(text).matches();
      provesGrouping |= GROUPED_NUMBER.matcher(text).find();
      addressCount += IP_ADDRESS.matcher(text).matches() ? 1 : 0;
      if (PHONE_NUMBER.matcher(text).matches()) {
        phoneNumberCount++;
      } else {
        hasSignedQuantity |= "+-\u2212".indexOf(text.charAt(0)) >= 0;
      }
      if (firstRoundedInteger == null && isRoundedInteger(text)) {
        firstRoundedInteger = value;
      }
      hasOnlyDigits &= WHOLE_NUMBER.matcher(text).matches() || isRoundedInteger(text);
    }
    dates.addValue(value);
    datePrefixCount += DATE_PREFIX.matcher(text).lookingAt() ? 1 : 0;
  }

  @Nullable Example getFirstValue() {
    return firstValue;
  }

  /** Returns the first values. */
  List<String> getSamples() {
    return samples;
  }

  DateProfile getDates() {
    return dates;
  }

  boolean hasComma() {
    return hasComma;
  }

  boolean hasPrevailingNumbers() {
    return isPrevailing(numbers.getAcceptedCount(), valueCount);
  }

  boolean hasDeclaredNumberStyle() {
    return declaredNumberStyle != null;
  }

  /** Returns whether every number is also an IP address, and no option says that it is a number. */
  boolean mayHoldAddresses() {
    return declaredNumberStyle == null
        && addressCount > valueCount / 2
        && addressCount == numbers.getAcceptedCount();
  }

  /** Returns whether a number has a spelling that only a decimal comma explains. */
  boolean provesDecimalComma() {
    return (numbers.isProven(NumberStyle.COMMA) || hasUnitWithDecimalComma)
        && !mayHoldAddresses()
        && numbers.getAcceptedCount() + unitCount >= valueCount / 2;
  }

  /** Returns whether a value with a decimal comma is no list, as 0,5 and 1.099,50 are not. */
  boolean rulesOutLists() {
    return declaredNumberStyle == NumberStyle.COMMA
        || (provesDecimalComma()
            && (hasCommaOutsideList || hasUnitWithDecimalComma || provesGrouping));
  }

  boolean hasRoundedInteger() {
    return firstRoundedInteger != null;
  }

  /** Returns the error for a column whose numbers with a decimal comma are also lists. */
  IllegalArgumentException createListError() {
    Example value = Objects.requireNonNull(numbers.findProof(NumberStyle.COMMA));
    return Messages.createFileError(
        value.line(),
        "column [%s] has %s, which can be a number or a list; pass %s for numbers, or give the type [keyword] with --mappings"
            .formatted(
                name, Messages.quoteValue(value.text()), NumberStyle.COMMA.describeOption(name)));
  }

  /** Returns whether only an option says that a value such as 13.405 has no decimal point. */
  boolean hasUnprovenThousandsPoint() {
    return hasAmbiguousThousandsPoint() && !numbers.hasProvenSpelling();
  }

  /** Returns whether the column has a value such as 13.405, and no option of its own. */
  boolean hasAmbiguousThousandsPoint() {
    return declaredNumberStyle == null && ambiguousGroupings.containsKey(NumberStyle.COMMA);
  }

  /** Returns whether a number has a spelling that only a decimal point explains. */
  boolean provesDecimalPoint() {
    return numbers.isProven(NumberStyle.POINT) && numbers.getAcceptedCount() > valueCount / 2;
  }

  /** Returns the type for a column that is not mapped, or null if it has no values. */
  @Nullable String inferType(Consumer<String> warnings) {
    if (firstValue == null && firstAmbiguousMarker != null) {
      warnings.accept(
          describeValue(firstAmbiguousMarker)
              + " and no other value, so it is loaded as text; if that marks a missing value, give"
              + " the column's type with --mappings");
      return "text";
    } else if (firstValue == null) {
      return null;
    } else if (hasType(booleans, "booleans", warnings)) {
      return "boolean";
    } else if (letterTCount == valueCount || letterFCount == valueCount) {
      warnings.accept(
          describeValue(firstValue)
              + " and no other value, so it is loaded as text; if it is a boolean, give its type"
              + " with --mappings");
      return "text";
    } else if (letterTCount + letterFCount == valueCount) {
      return "boolean";
    } else if (hasType(dates.getTally(), "dates", warnings)) {
      return "date";
    } else if (mayHoldAddresses()) {
      return "text";
    } else if (!hasCode && hasType(numbers, "numbers", warnings)) {
      if (phoneNumberCount > 0 && !hasSignedQuantity && declaredNumberStyle == null) {
        warnings.accept(
            "column [%s] has plus signs as in phone numbers, so it is loaded as text; to load numbers, give its type with --mappings"
                .formatted(name));
        return "text";
      }
      if (firstRoundedInteger != null && !hasOnlyDigits) {
        warnings.accept(
            describeValue(firstRoundedInteger)
                + ", which a spreadsheet may have rounded; if it is a code, save the column as"
                + " text");
      }
      return hasOnlyDigits ? "long" : "double";
    }
    if (unitCount > valueCount / 2) {
      warnings.accept(
          describeValue(firstValue)
              + ", so it is loaded as text; to load numbers, remove the units");
    } else if (datePrefixCount > valueCount / 2
        && dates.getTally().getAcceptedCount() <= valueCount / 2) {
      warnings.accept(
          describeValue(firstValue)
              + ", so it is loaded as text; to load dates, pass --date-format");
    }
    return "text";
  }

  /** One value, or one in a hundred, may have another type. Its row is then rejected. */
  static boolean isPrevailing(long fitCount, long valueCount) {
    return fitCount > valueCount / 2 && valueCount - fitCount <= Math.max(1, valueCount / 100);
  }

  private boolean hasType(SpellingTally tally, String typeName, Consumer<String> warnings) {
    long fitCount = tally.getAcceptedCount();
    Example misfit = tally.getFirstMisfit();
    if (fitCount <= valueCount / 2) {
      return false;
    } else if (misfit == null || isPrevailing(fitCount, valueCount)) {
      return true;
    }
    warnings.accept(
        "%s, so it is loaded as text, although %d of its %d values are %s; to reject such rows instead, give its type with --mappings"
            .formatted(describeValue(misfit), fitCount, valueCount, typeName));
    return false;
  }

  /**
   * Throws if a number is ambiguous, or disproves {@code fileStyle}.
   *
   * @param fileStyle the option for the whole file, if it applies
   * @param defaultsToPoint reads 1.234 with a decimal point unless another value disproves it
   */
  ValueParser selectNumberSpelling(@Nullable NumberStyle fileStyle, boolean defaultsToPoint) {
    if (fileStyle == null || declaredNumberStyle != null) {
      Spelling spelling = findInferredNumberStyle(defaultsToPoint);
      if (spelling instanceof NumberStyle style && !provesGrouping) {
        checkRareProofs(style, defaultsToPoint);
      }
      return spelling == null ? numbers.selectParser(name) : spelling;
    }
    Example contradiction = numbers.findProof(fileStyle.getOpposite());
    if (contradiction != null) {
      throw numbers.createContradiction(name, contradiction, fileStyle);
    }
    return fileStyle;
  }

  /** One mistyped 12,5 must turn neither each 1.234 into 1234, nor each 12,500 into 12.5. */
  private void checkRareProofs(NumberStyle provenStyle, boolean defaultsToPoint) {
    Example groupedValue = ambiguousGroupings.get(provenStyle);
    if (groupedValue != null && numbers.hasRareProofs(RARE_PROOF_RATIO)) {
      options.reportAmbiguity(numbers.createAmbiguityError(name, groupedValue));
    }
    Example fraction = ambiguousGroupings.get(provenStyle.getOpposite());
    boolean needsProof = !defaultsToPoint || provenStyle != NumberStyle.POINT;
    if (fraction != null
        && needsProof
        && !provesThreeDecimals
        && numbers.hasRareProofs(
            hasAmbiguousTrailingZero
                ? RARE_PROOF_RATIO_OF_PADDED_NUMBERS
                : RARE_PROOF_RATIO_OF_MEASUREMENTS)) {
      options.reportAmbiguity(numbers.createAmbiguityError(name, fraction));
    }
  }

  /** Returns the spelling that the file's other values select for the ambiguous numbers, if any. */
  @Nullable Spelling findInferredNumberStyle(boolean defaultsToPoint) {
    boolean usesDefault =
        defaultsToPoint
            && numbers.getFirstAmbiguous() != null
            && !numbers.hasProvenSpelling()
            && !hasComma;
    return usesDefault ? NumberStyle.POINT : numbers.resolveAmbiguity();
  }

  /** Returns the spelling that the whole file would give a further ambiguous number, if any. */
  @Nullable Spelling findSubsetNumberStyle(boolean defaultsToPoint) {
    Spelling spelling = findInferredNumberStyle(defaultsToPoint);
    return spelling != null || declaredNumberStyle != null
        ? spelling
        : numbers.findSoleProvenSpelling();
  }

  private String describeValue(Example value) {
    return "line %d: column [%s] has %s"
        .formatted(value.line(), name, Messages.quoteValue(value.text()));
  }
}
