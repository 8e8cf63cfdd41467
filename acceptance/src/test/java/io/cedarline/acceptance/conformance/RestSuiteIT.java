package io.cedarline.acceptance.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.conformance.Report.Outcome;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs with {@code -Dopensearch.checkout=DIR}; see {@code bin/rest-suite}. {@code
 * -Dconformance.cases=REGEX} selects cases by name. {@code -Dconformance.url=URL} tests the runner
 * instead: it runs the cases on an OpenSearch without indices, and expects all of them to pass.
 */
@EnabledIfSystemProperty(named = "opensearch.checkout", matches = ".+")
class RestSuiteIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static final List<String> DIRECTORIES =
      List.of(
          "bulk",
          "count",
          "create",
          "delete",
          "exists",
          "get",
          "get_source",
          "index",
          "indices.create",
          "indices.refresh",
          "indices.rollover",
          "mget",
          "msearch",
          "pit",
          "scroll",
          "search",
          "search.aggregation",
          "search.highlight",
          "search.inner_hits",
          "update");

  private final Checkout checkout =
      new Checkout(Path.of(System.getProperty("opensearch.checkout")));
  private final Report report = new Report();
  private ApiClient client;
  private Expectations expectations;
  private SkipRules skipRules;

  @BeforeEach
  void selectServer() throws IOException {
    String peerUrl = System.getProperty("conformance.url");
    if (peerUrl == null) {
      client = cluster.getClient();
      expectations = Expectations.load(Path.of("src/test/resources/conformance.yml"));
      skipRules = new SkipRules(checkout.readVersion());
      return;
    }
    client = new ApiClient(List.of(URI.create(peerUrl)));
    assertThat(client.get("/_mapping?expand_wildcards=all").requireSuccess())
        .as("indices at %s, which the suite would delete", peerUrl)
        .isEmpty();
    expectations = Expectations.createEmpty();
    String version = client.get("/").requireSuccess().at("/version/number").asText();
    skipRules = new SkipRules(version.replace("-SNAPSHOT", ""));
  }

  @TestFactory
  List<DynamicTest> passesOrExplainsEveryCase() throws IOException {
    String selection = System.getProperty("conformance.cases", "");
    List<DynamicTest> tests = new ArrayList<>();
    for (String directory : DIRECTORIES) {
      for (TestCase testCase : checkout.readCases(directory)) {
        if (Pattern.compile(selection).matcher(testCase.getName()).find()) {
          tests.add(DynamicTest.dynamicTest(testCase.getName(), () -> runCase(testCase)));
        }
      }
    }
    assertThat(tests).as("cases that match [%s]", selection).isNotEmpty();
    if (selection.isEmpty()) {
      tests.add(
          DynamicTest.dynamicTest(
              "every expectation is needed",
              () ->
                  assertThat(expectations.listUnusedRules())
                      .as("obsolete expectations")
                      .isEmpty()));
    }
    return tests;
  }

  private void runCase(TestCase testCase) throws IOException {
    if (skipRules.isSkipped(testCase)) {
      report.addCase(testCase, Outcome.SKIPPED, "");
      Assumptions.abort("the suite skips this case for its own version");
    }
    TestCase edited = expectations.removeKeys(testCase);
    CaseRunner.Result result = new CaseRunner(checkout, client, expectations).run(edited);
    List<String> differences = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (String mismatch : result.mismatches()) {
      expectations
          .findDifference(testCase, mismatch)
          .ifPresentOrElse(differences::add, () -> failures.add(mismatch));
    }
    if (!failures.isEmpty()) {
      report.addCase(testCase, Outcome.FAILED, String.join("; ", failures));
    } else if (result.unsupportedFeature() != null) {
      report.addCase(testCase, Outcome.UNSUPPORTED, result.unsupportedFeature());
    } else if (!differences.isEmpty()) {
      report.addCase(testCase, Outcome.DIFFERENT, differences.getFirst());
    } else {
      report.addCase(
          testCase, edited.equals(testCase) ? Outcome.PASSED : Outcome.PASSED_EDITED, "");
    }
    assertThat(failures).as(testCase.getName()).isEmpty();
  }

  @AfterEach
  void writeReport() throws IOException {
    Files.writeString(Path.of("target/rest-suite.md"), report.renderSummary());
    Files.write(Path.of("target/rest-suite.tsv"), report.renderCases());
  }
}
