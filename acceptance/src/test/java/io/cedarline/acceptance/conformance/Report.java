package io.cedarline.acceptance.conformance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the outcomes of cases, and renders them as Markdown. One thread owns an instance. */
final class Report {
  enum Outcome {
    PASSED("Passed"),
    PASSED_EDITED("Passed without a key"),
    DIFFERENT("Deliberate difference"),
    UNSUPPORTED("Unsupported feature"),
    SKIPPED("Skipped by the suite"),
    FAILED("Failed");

    final String title;

    Outcome(String title) {
      this.title = title;
    }
  }

  private record Row(TestCase testCase, Outcome outcome, String cause) {}

  private final List<Row> rows = new ArrayList<>();

  void addCase(TestCase testCase, Outcome outcome, String cause) {
    rows.add(new Row(testCase, outcome, cause));
  }

  String renderSummary() {
    StringBuilder text = new StringBuilder("| Directory | Cases |");
    Arrays.stream(Outcome.values()).forEach(outcome -> text.append(" " + outcome.title + " |"));
    text.append("\n|---|").append("--:|".repeat(Outcome.values().length + 1)).append('\n');
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.testCase.getDirectory(), TreeMap::new, Collectors.toList()))
        .forEach((directory, members) -> appendCounts(text, "`" + directory + "`", members));
    appendCounts(text, "Total", rows);
    appendCauses(text, Outcome.DIFFERENT);
    appendCauses(text, Outcome.UNSUPPORTED);
    return text.toString();
  }

  /** Returns one tab-separated line for each case: its name, outcome and cause. */
  List<String> renderCases() {
    return rows.stream()
        .map(
            row ->
                String.join(
                    "\t", row.testCase.getName(), row.outcome.name(), row.cause.replace('\n', ' ')))
        .toList();
  }

  private static void appendCounts(StringBuilder text, String title, List<Row> members) {
    text.append("| %s | %d |".formatted(title, members.size()));
    for (Outcome outcome : Outcome.values()) {
      text.append(
          " %d |".formatted(members.stream().filter(row -> row.outcome == outcome).count()));
    }
    text.append('\n');
  }

  private void appendCauses(StringBuilder text, Outcome outcome) {
    text.append("\n| %s | Cases |\n|---|--:|\n".formatted(outcome.title));
    rows.stream()
        .filter(row -> row.outcome == outcome)
        .collect(Collectors.groupingBy(Row::cause, TreeMap::new, Collectors.counting()))
        .forEach((cause, count) -> text.append("| %s | %d |\n".formatted(cause, count)));
  }
}
