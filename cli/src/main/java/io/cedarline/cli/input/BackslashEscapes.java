package io.cedarline.cli.input;

import io.cedarline.cli.input.SpellingTally.Example;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a file may be in the text format of PostgreSQL and MySQL, which write a null as
 * {@code \N} and a line break as {@code \n}. One thread owns it.
 */
final class BackslashEscapes {
  private static final Pattern ESCAPE = Pattern.compile("\\\\[\\\\0bfnrtv]");

  private boolean hasNull;
  private boolean hasLiteralBackslash;
  private @Nullable Example firstEscape;

  void addRecord(CsvReader.Cells cells) {
    for (String cell : cells.values()) {
      if (cell.equals(Column.SQL_NULL)) {
        hasNull = true;
      } else if (cell.contains("\\")) {
        hasLiteralBackslash |= ESCAPE.matcher(cell).replaceAll("").contains("\\");
        firstEscape = firstEscape == null ? new Example(cells.line(), cell) : firstEscape;
      }
    }
  }

  /** It is ambiguous if the file has such a null, and each other backslash can begin an escape. */
  void checkAmbiguity(InputOptions options) {
    if (hasNull && firstEscape != null && !hasLiteralBackslash) {
      options.reportAmbiguity(
          Messages.createFileError(
              firstEscape.line(),
              "the file writes nulls as \\N, so the backslash in %s can begin an escape; export it as CSV, as with PostgreSQL's FORMAT csv, or if backslashes are literal, replace each \\N by an empty cell"
                  .formatted(Messages.quoteValue(firstEscape.text()))));
    }
  }
}
