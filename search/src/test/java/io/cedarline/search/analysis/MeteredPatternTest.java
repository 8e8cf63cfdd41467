package io.cedarline.search.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeteredPatternTest {
  private static final List<String> PIECES =
      List.of(
          "a", "b", "1", " ", ".", "|", "(", "(", ")", ")", "(?:", "(?=", "(?!", "(?<=", "(?<!",
          "(?>", "(?<n>", "(?i)", "(?i:", "^", "$", "\\b", "\\B", "\\G", "\\z", "\\1", "\\k<n>",
          "*", "+", "?", "{2}", "{0,2}", "[", "[^", "]", "&&", "\\Q", "\\E", "\\(", "\\\\",
          "\\p{L}", "\\x{61}", "\\c(", "#", "\n", "}");

  private static List<String> listMatches(Matcher matcher) {
    List<String> spans = new ArrayList<>();
    while (matcher.find()) {
      for (int group = 0; group <= matcher.groupCount(); group++) {
        spans.add(matcher.start(group) + "-" + matcher.end(group));
      }
    }
    return spans;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Pattern.COMMENTS, Pattern.MULTILINE, Pattern.LITERAL})
  void randomPatternsMatchAsWithoutProbes(int flags) {
    RandomGenerator random = new SplittableRandom(flags);
    int validCount = 0;
    for (int i = 0; i < 50_000; i++) {
      String expression =
          random
              .ints(random.nextInt(1, 9), 0, PIECES.size())
              .mapToObj(PIECES::get)
              .collect(Collectors.joining());
      Pattern expected;
      try {
        expected = Pattern.compile(expression, flags);
      } catch (PatternSyntaxException _) {
        continue;
      }
      validCount++;
      MeteredPattern metered = new MeteredPattern(expression, flags);
      for (String text : List.of("", "aab Ab1", "(a]#\nb|^$ h\\")) {
        assertThat(listMatches(metered.createMatcher(text)))
            .as("[%s] on [%s]", expression, text)
            .isEqualTo(listMatches(expected.matcher(text)));
      }
    }
    assertThat(validCount).isGreaterThan(5_000);
  }

  static List<String> listPatternsThatLoopWithoutReading() {
    return List.of(
        "(|)".repeat(24) + "(?!)",
        "(?:a?|b?)".repeat(24) + "(?!)",
        "^?".repeat(24) + "(?!)",
        "()" + "\\1?".repeat(24) + "(?!)",
        "((){5000}){5000}",
        "\\G{25000000}",
        "a{0}{25000000}");
  }

  @ParameterizedTest
  @MethodSource("listPatternsThatLoopWithoutReading")
  void patternThatLoopsWithoutReadingIsStopped(String expression) {
    assertThatThrownBy(() -> new MeteredPattern(expression, 0).createMatcher("").find())
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining("backtracks");
  }
}
