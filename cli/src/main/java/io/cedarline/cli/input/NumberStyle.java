package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The spellings of numbers, named after their decimal separator. */
enum NumberStyle implements Spelling {
  POINT('.', ','),
  COMMA(',', '.');

  static final String OPTION = "--decimal-separator";

  private static final Pattern NON_DIGIT = Pattern.compile("\\D");

  private final Pattern pattern;
  private final char groupSeparator;

  NumberStyle(char decimalSeparator, char groupSeparator) {
    this.groupSeparator = groupSeparator;
    pattern =
        Pattern.compile(
            "(?:\\+|(?<minus>[-\u2212]))?(?=[%1$s]?\\d)(?<whole>\\d*|[1-9]\\d{0,2}(?<group>[%2$s '\u2019])\\d{3}(?:\\k<group>\\d{3})*)(?:[%1$s](?<fraction>\\d+))?(?<exponent>[eE](?:[-+]?\\d{1,2}|-\\d{3}))?"
                .formatted(decimalSeparator, groupSeparator));
  }

  static NumberStyle parseName(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "point" -> POINT;
      case "comma" -> COMMA;
      default ->
          throw new IllegalArgumentException(OPTION + " (" + name + ") must be point or comma");
    };
  }

  boolean hasGroupSeparator(String number) {
    return number.indexOf(groupSeparator) >= 0;
  }

  NumberStyle getOpposite() {
    return this == POINT ? COMMA : POINT;
  }

  /** Every spelling of one number gives the same node. */
  @Override
  public @Nullable JsonNode parseValue(String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String whole = NON_DIGIT.matcher(matcher.group("whole")).replaceAll("");
    String fraction = Objects.requireNonNullElse(matcher.group("fraction"), "0");
    String exponent = Objects.requireNonNullElse(matcher.group("exponent"), "");
    BigDecimal magnitude = new BigDecimal(whole + "." + fraction + exponent).stripTrailingZeros();
    BigDecimal number = matcher.group("minus") == null ? magnitude : magnitude.negate();
    return number.scale() <= 0
        ? BigIntegerNode.valueOf(number.toBigInteger())
        : DecimalNode.valueOf(number);
  }

  @Override
  public String describeOption(String columnName) {
    return SpellingOption.formatArgument(OPTION, columnName, name().toLowerCase(Locale.ROOT));
  }
}
