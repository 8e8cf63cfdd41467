package io.cedarline.search.query;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How many optional clauses must match, such as {@code 2}, {@code -25%} or {@code 2<75% 9<-3}. */
public record MinimumShouldMatch(List<Rule> rules) {
  private static final Pattern RULE =
      Pattern.compile("\\G\\s*(?:(\\d{1,9})\\s*<\\s*)?([+-]?\\d{1,6})(%?)(?:\\s+|$)");

  /**
   * Applies if there are more than {@code threshold} clauses. A negative {@code amount} is the
   * number or percentage of clauses that may be missing.
   */
  public record Rule(int threshold, int amount, boolean percentage) {}

  static MinimumShouldMatch parse(String text) {
    List<Rule> rules = new ArrayList<>();
    Matcher matcher = RULE.matcher(text);
    int end = 0;
    boolean unconditional = false;
    while (matcher.find()) {
      String threshold = matcher.group(1);
      unconditional |= threshold == null;
      rules.add(
          new Rule(
              threshold == null ? -1 : Integer.parseInt(threshold),
              Integer.parseInt(matcher.group(2)),
              !matcher.group(3).isEmpty()));
      end = matcher.end();
    }
    if (rules.isEmpty() || end < text.length() || (unconditional && rules.size() > 1)) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "failed to parse [minimum_should_match] value [" + text + "]");
    }
    return new MinimumShouldMatch(List.copyOf(rules));
  }

  /** Returns the required number of clauses. If it exceeds {@code clauseCount}, nothing matches. */
  public int computeRequiredCount(int clauseCount) {
    int required = clauseCount;
    for (Rule rule : rules) {
      if (clauseCount <= rule.threshold()) {
        break;
      }
      int count = rule.percentage() ? clauseCount * rule.amount() / 100 : rule.amount();
      required = rule.amount() < 0 ? clauseCount + count : count;
    }
    return Math.max(0, required);
  }
}
