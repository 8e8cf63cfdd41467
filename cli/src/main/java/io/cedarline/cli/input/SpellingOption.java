package io.cedarline.cli.input;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a repeatable option of the form {@code [COLUMN=]VALUE}.
 *
 * @param fileValue of the argument that names no column
 */
record SpellingOption<T>(String name, @Nullable T fileValue, SortedMap<String, T> columnValues) {
  static <T> SpellingOption<T> parseArguments(
      String name, List<String> arguments, Function<String, T> valueParser) {
    T fileValue = null;
    SortedMap<String, T> columnValues = new TreeMap<>();
    for (String argument : arguments) {
      int separatorIndex = argument.lastIndexOf('=');
      T value = valueParser.apply(argument.substring(separatorIndex + 1));
      T previousValue = fileValue;
      if (separatorIndex < 0) {
        fileValue = value;
      } else {
        previousValue = columnValues.put(argument.substring(0, separatorIndex), value);
      }
      if (previousValue != null) {
        throw new IllegalArgumentException(
            "%s (%s) is the second value for the same columns; remove one"
                .formatted(name, argument));
      }
    }
    return new SpellingOption<>(name, fileValue, columnValues);
  }

  /** Returns the option for one column, quoted for a POSIX shell. */
  static String formatArgument(String name, String columnName, String value) {
    return name + " '" + (columnName + "=" + value).replace("'", "'\\''") + "'";
  }

  @Nullable T findValue(String columnName) {
    return columnValues.containsKey(columnName) ? columnValues.get(columnName) : fileValue;
  }

  /** Throws if an argument names a column that {@code header} lacks. */
  void checkColumns(CsvReader.Cells header) {
    for (String columnName : columnValues.keySet()) {
      if (!header.values().contains(columnName)) {
        throw Messages.createFileError(
            header.line(),
            "%s names [%s], which is not among the columns %s"
                .formatted(
                    name, columnName, Messages.quoteValue(String.join(", ", header.values()))));
      }
    }
  }

  /** Returns text that is independent of the order of the arguments. It is stored. */
  String describeValues() {
    return fileValue + (columnValues.isEmpty() ? "" : " " + columnValues);
  }
}
