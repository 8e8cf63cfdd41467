package io.cedarline.cli.workload;

import java.util.List;

/**
 * The scored part of a search.
 *
 * @param operator applies within each field
 * @param isFuzzy whether terms match with {@code fuzziness: AUTO}
 */
public record TextQuery(String text, Operator operator, Combination combination, boolean isFuzzy) {
  /** Which of the terms a field must have. */
  public enum Operator {
    OR,
    AND,
    PHRASE
  }

  /** Which fields are searched, and how their scores combine. */
  public enum Combination {
    TITLE_ONLY,
    BEST_FIELDS,
    MOST_FIELDS
  }

  public static TextQuery ofTitle(String text, Operator operator) {
    return new TextQuery(text, operator, Combination.TITLE_ONLY, false);
  }

  public List<TextField> getFields() {
    return combination == Combination.TITLE_ONLY
        ? List.of(TextField.TITLE)
        : List.of(TextField.TITLE, TextField.DESCRIPTION);
  }
}
