package io.cedarline.tools.verify;

import io.cedarline.tools.verify.history.Counter;
import io.cedarline.tools.verify.history.Findings;
import io.cedarline.tools.verify.history.History;
import io.cedarline.tools.verify.history.Promise;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The text that the command prints. */
final class Report {
  private static final String PROMISE_FORMAT = "%-4s %-18s %s%n";

  private static final List<String> UNCHECKED_PROMISES =
      List.of(
          "P1   Acknowledgement follows fsync: needs a power loss, from outside with --url",
          "P5   One-way partitions, packet loss and clock skew: need faults from outside with"
              + " --url",
          "API  A revoked credential is refused by every node",
          "P5   Shards carry on without the metadata majority",
          "P5   A full disk refuses writes and drops no history; damaged files are detected",
          "P3   Repair corrects divergent replicas (it runs, but no divergence is injected)",
          "P3   Reshard and rollover copy every document (each copy is checked, their number is"
              + " not)",
          "P2   A UUIDv7 key past its retention gets a 422; a write without an id derives one",
          "P2   A consumer that starts at `earliest`, or while writes run; a restored sink",
          "API  detect_noop, doc_as_upsert, and the 409 for deleting an index with consumers",
          "API  Expiry happens within its interval (only that it happens is checked)",
          "API  A search uses one generation; relevance, paging and aggregations",
          "API  The catalog stays available through housekeeping and recovery",
          "API  Overload is shed with 429; limits, bad input and access control");

  private Report() {}

  static String listPromises() {
    StringBuilder text = new StringBuilder("Checked:\n");
    for (Promise promise : Promise.values()) {
      text.append(PROMISE_FORMAT.formatted(promise.getSource(), promise, promise.getDescription()));
    }
    return text + "\nNot checked:\n" + String.join("\n", UNCHECKED_PROMISES) + "\n";
  }

  static String formatResult(
      History history, Map<?, Integer> faultCounts, Map<String, Integer> taskCounts) {
    StringBuilder text = new StringBuilder();
    for (Counter counter : Counter.values()) {
      text.append(formatCount(history.getCount(counter), counter.getDescription()));
    }
    text.append(formatCount(sumCounts(faultCounts), "faults injected " + faultCounts));
    text.append(formatCount(sumCounts(taskCounts), "tasks completed " + taskCounts));
    text.append("%n%14s %10s  promise%n".formatted("checks", "violations"));
    Findings findings = history.getFindings();
    for (Promise promise : Promise.values()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%,14d %,10d  " + PROMISE_FORMAT,
              findings.getCheckCount(promise),
              findings.getViolationCount(promise),
              promise.getSource(),
              promise,
              promise.getDescription()));
    }
    return text + "\n" + formatVerdict(findings);
  }

  /** Returns the last line of the result, which names each promise that had no check. */
  static String formatVerdict(Findings findings) {
    long violationCount = findings.getViolationCount();
    String verdict = violationCount == 0 ? "PASSED" : "FAILED: " + violationCount + " violations";
    List<Promise> unexercised =
        Stream.of(Promise.values())
            .filter(promise -> findings.getCheckCount(promise) == 0)
            .toList();
    return unexercised.isEmpty() ? verdict : verdict + "; NOT EXERCISED: " + unexercised;
  }

  private static int sumCounts(Map<?, Integer> counts) {
    return counts.values().stream().mapToInt(Integer::intValue).sum();
  }

  private static String formatCount(long count, String description) {
    return String.format(Locale.ROOT, "%,14d %s%n", count, description);
  }
}
