package io.cedarline.cli.input;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the ids that look like a missing or rounded value, and that several rows of a file have.
 * Read-only after the scan.
 */
final class PlaceholderIds {
  /** How a spreadsheet saves a long number, without its last digits. */
  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

  private final Set<String> ids = new HashSet<>();
  private final Set<String> repeatedIds = new HashSet<>();

  /** Returns whether {@code id} is a null marker other than NA, or a rounded number. */
  static boolean isPlaceholder(String id) {
    return ColumnProfile.isNullMarker(id) || ROUNDED_NUMBER.matcher(id).matches();
  }

  /** {@code sourceName} describes the column or the field that has {@code id}. */
  static Row.Rejected createRejection(long line, String sourceName, String id) {
    return new Row.Rejected(
        line,
        "the id %s has %s, a missing or rounded value under which rows would overwrite each other; give each row its id, and save the ids as text"
            .formatted(sourceName, Messages.quoteValue(id)));
  }

  void addId(String id) {
    if ((isPlaceholder(id) || id.equalsIgnoreCase(ColumnProfile.AMBIGUOUS_MARKER))
        && !ids.add(id)) {
      repeatedIds.add(id);
    }
  }

  boolean isRepeated(String id) {
    return repeatedIds.contains(id);
  }
}
