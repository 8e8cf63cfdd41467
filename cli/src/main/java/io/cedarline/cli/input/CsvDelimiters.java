package io.cedarline.cli.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Detects the delimiter of a CSV file that names none. */
final class CsvDelimiters {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");
  private static final int SAMPLED_LINE_COUNT = 1000;

  private CsvDelimiters() {}

  static long countDelimiters(String text, char delimiter) {
    return text.chars().filter(c -> c == delimiter).count();
  }

  /** Returns the most frequent delimiters of {@code header}, or the comma if it has none. */
  static List<Character> listCandidates(String header) {
    String names = QUOTED_TEXT.matcher(header).replaceAll("");
    long maxCount =
        DELIMITERS.stream().mapToLong(c -> countDelimiters(names, c)).max().orElseThrow();
    return maxCount == 0
        ? List.of(',')
        : DELIMITERS.stream().filter(c -> countDelimiters(names, c) == maxCount).toList();
  }

  /** The first rows decide a tie in {@code header}. It is ambiguous if most fit two delimiters. */
  static char selectDelimiter(String header, InputOptions options) throws IOException {
    List<Character> candidates = listCandidates(header);
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    List<String> records = readUnquotedRecords(options);
    List<Character> matches = candidates.stream().filter(c -> fitsMostRows(records, c)).toList();
    if (matches.size() > 1) {
      options.reportAmbiguity(
          Messages.createFileError(
              options.skippedLineCount + 1L,
              "the header %s and its rows fit the delimiters %s; pass one as --delimiter"
                  .formatted(
                      Messages.quoteValue(header),
                      matches.stream()
                          .map(c -> Messages.quoteValue(c.toString()))
                          .collect(Collectors.joining(" and ")))));
    }
    return (matches.size() == 1 ? matches : candidates).getFirst();
  }

  /** Returns the header and the first rows, without their quoted values. */
  private static List<String> readUnquotedRecords(InputOptions options) throws IOException {
    try (BufferedReader reader = options.openReader()) {
      String sample =
          reader
              .lines()
              .filter(line -> !line.isBlank())
              .limit(SAMPLED_LINE_COUNT)
              .collect(Collectors.joining("\n"));
      return QUOTED_TEXT.matcher(sample).replaceAll("").lines().toList();
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private static boolean fitsMostRows(List<String> records, char delimiter) {
    long headerCount = countDelimiters(records.getFirst(), delimiter);
    long fitCount =
        records.stream()
            .skip(1)
            .filter(row -> countDelimiters(row, delimiter) == headerCount)
            .count();
    return fitCount > (records.size() - 1) / 2;
  }
}
