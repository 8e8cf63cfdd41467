package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.node.TextNode;

/** Builds messages about the content of a file. */
final class Messages {
  static final String OBJECT_CONFLICT =
      "but a field cannot be both a value and an object; rename one, as with _ for the dot";

  static final String NO_ROW_SUFFIX = ". No row was written.";

  private static final int MAX_VALUE_LENGTH = 80;

  private Messages() {}

  /** Returns a short excerpt in quotes, with control characters escaped. */
  static String quoteValue(String value) {
    String excerpt =
        value.length() > MAX_VALUE_LENGTH ? value.substring(0, MAX_VALUE_LENGTH) + "..." : value;
    return TextNode.valueOf(excerpt).toString();
  }

  /** Returns the exception for a defect that stops the load before any row is written. */
  static IllegalArgumentException createFileError(long line, String problem) {
    return new IllegalArgumentException("line " + line + ": " + problem + NO_ROW_SUFFIX);
  }
}
