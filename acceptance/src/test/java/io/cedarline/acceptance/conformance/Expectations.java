package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The failures that are expected, from {@code conformance.yml}. It records which entries were used,
 * so that an obsolete one fails the run. One thread owns an instance.
 */
final class Expectations {
  /** {@code caseName} is null for an unsupported feature, which any case may meet. */
  private record Rule(String name, @Nullable String caseName, Pattern pattern) {}

  private final List<Rule> unsupportedFeatures = new ArrayList<>();
  private final List<Rule> differences = new ArrayList<>();
  private final Map<String, List<String>> removedKeys = new HashMap<>();
  private final Set<Rule> usedRules = new HashSet<>();

  /** Returns expectations under which every case must pass. */
  static Expectations createEmpty() {
    return new Expectations();
  }

  static Expectations load(Path file) throws IOException {
    JsonNode root = Checkout.YAML.readTree(file.toFile());
    Expectations expectations = new Expectations();
    for (Map.Entry<String, JsonNode> feature : root.path("unsupported").properties()) {
      expectations.unsupportedFeatures.addAll(
          parseRules(feature.getKey(), null, feature.getValue()));
    }
    root.path("removed_keys")
        .forEachEntry(
            (suiteFile, keys) ->
                expectations.removedKeys.put(
                    suiteFile, keys.valueStream().map(JsonNode::asText).toList()));
    expectations.differences.addAll(parseDifferences(root.path("differences")));
    // Whether such a rule applies depends on timing, so none of them is ever obsolete.
    List<Rule> races = parseDifferences(root.path("timing_differences"));
    expectations.differences.addAll(races);
    expectations.usedRules.addAll(races);
    return expectations;
  }

  private static List<Rule> parseDifferences(JsonNode section) {
    List<Rule> rules = new ArrayList<>();
    section.forEachEntry(
        (name, cases) ->
            cases.forEachEntry(
                (caseName, patterns) -> rules.addAll(parseRules(name, caseName, patterns))));
    return rules;
  }

  /** Returns {@code testCase} without the keys that its file sets but does not test. */
  TestCase removeKeys(TestCase testCase) {
    List<String> keys = removedKeys.getOrDefault(testCase.file(), List.of());
    List<JsonNode> steps = testCase.steps().stream().<JsonNode>map(JsonNode::deepCopy).toList();
    steps.forEach(step -> removeKeys(step.path("do"), keys));
    return new TestCase(testCase.file(), testCase.title(), steps, testCase.teardownSteps());
  }

  private static void removeKeys(JsonNode node, List<String> keys) {
    if (node instanceof ObjectNode object) {
      object.remove(keys);
    }
    node.forEach(child -> removeKeys(child, keys));
  }

  private static List<Rule> parseRules(String name, @Nullable String caseName, JsonNode patterns) {
    return (patterns.isArray() ? patterns.valueStream() : Stream.of(patterns))
        .map(pattern -> new Rule(name, caseName, Pattern.compile(pattern.asText())))
        .toList();
  }

  /** Returns the feature that the {@code reason} of a 400 names. */
  Optional<String> findUnsupportedFeature(String reason) {
    return findRule(unsupportedFeatures.stream(), reason);
  }

  /** Returns the deliberate difference that causes {@code mismatch} in this case. */
  Optional<String> findDifference(TestCase testCase, String mismatch) {
    return findRule(
        differences.stream().filter(rule -> testCase.getName().equals(rule.caseName)), mismatch);
  }

  private Optional<String> findRule(Stream<Rule> rules, String text) {
    Optional<Rule> found = rules.filter(rule -> rule.pattern.matcher(text).find()).findFirst();
    found.ifPresent(usedRules::add);
    return found.map(Rule::name);
  }

  List<String> listUnusedRules() {
    return Stream.concat(unsupportedFeatures.stream(), differences.stream())
        .filter(rule -> !usedRules.contains(rule))
        .map(Rule::toString)
        .toList();
  }
}
