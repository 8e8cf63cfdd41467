package io.cedarline.acceptance.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one case. It continues after a failed assertion, so that a deliberate difference does not
 * hide the rest of the case, and stops at an unexpected error. One thread owns an instance.
 */
final class CaseRunner {
  private static final Set<String> STEP_OPTIONS =
      Set.of("catch", "headers", "warnings", "allowed_warnings", "node_selector");
  private static final Map<String, Integer> NAMED_STATUSES =
      Map.of(
          "bad_request",
          400,
          "unauthorized",
          401,
          "forbidden",
          403,
          "missing",
          404,
          "request_timeout",
          408,
          "conflict",
          409,
          "unavailable",
          503);

  /**
   * @param mismatches the steps that failed, in order
   * @param unsupportedFeature the feature whose refusal ended the case, if any
   */
  record Result(List<String> mismatches, @Nullable String unsupportedFeature) {}

  private final Checkout checkout;
  private final ApiClient client;
  private final Expectations expectations;
  private final Variables variables = new Variables();
  private final List<String> mismatches = new ArrayList<>();
  private @Nullable String unsupportedFeature;

  CaseRunner(Checkout checkout, ApiClient client, Expectations expectations) {
    this.checkout = checkout;
    this.client = client;
    this.expectations = expectations;
  }

  Result run(TestCase testCase) throws IOException {
    boolean completed = runSteps(testCase.steps());
    Result incomplete = new Result(List.copyOf(mismatches), unsupportedFeature);
    runSteps(testCase.teardownSteps());
    client.send("DELETE", "/*?expand_wildcards=all", null).requireSuccess();
    // After an early end, a teardown may fail on what the case never created.
    return completed ? new Result(List.copyOf(mismatches), unsupportedFeature) : incomplete;
  }

  /** Returns whether every step ran. */
  private boolean runSteps(List<JsonNode> steps) throws IOException {
    for (JsonNode step : steps) {
      Map.Entry<String, JsonNode> entry = step.properties().iterator().next();
      String operator = entry.getKey();
      JsonNode operand = entry.getValue();
      switch (operator) {
        case "skip" -> {}
        case "do" -> {
          if (!sendRequest(operand)) {
            return false;
          }
        }
        case "set" ->
            operand.forEachEntry((path, name) -> variables.storeValue(name.asText(), path));
        case "is_true", "is_false" -> check(operator, operand.asText(), MissingNode.getInstance());
        default -> operand.forEachEntry((path, expected) -> check(operator, path, expected));
      }
    }
    return true;
  }

  private void check(String operator, String path, JsonNode expectedTemplate) {
    JsonNode actual = variables.findValue(path);
    JsonNode expected = variables.substitute(expectedTemplate);
    if (!StepAssertions.holds(operator, actual, expected)) {
      mismatches.add(
          "%s %s: expected <%s>, found <%.400s>".formatted(operator, path, expected, actual));
    }
  }

  /** Returns whether the case can continue. */
  private boolean sendRequest(JsonNode step) throws IOException {
    String api =
        step.propertyStream()
            .map(Map.Entry::getKey)
            .filter(key -> !STEP_OPTIONS.contains(key))
            .findFirst()
            .orElseThrow();
    JsonNode arguments = variables.substitute(step.get(api));
    String expectedError = step.path("catch").asText();
    ApiCall call = ApiCall.create(checkout.readApi(api), arguments);
    // The error "param" is a client's refusal to send a request that matches no URL.
    if ((call == null) != expectedError.equals("param")) {
      throw new IllegalArgumentException("cannot interpret the arguments of " + step);
    }
    if (call == null) {
      return true;
    }
    Map<String, String> headers = new HashMap<>();
    step.path("headers").forEachEntry((name, value) -> headers.put(name, value.asText()));
    ApiResponse response =
        client.send(call.method(), call.target(), call.body().getBytes(UTF_8), headers);
    boolean isExistenceCheck = call.method().equals("HEAD") && expectedError.isEmpty();
    JsonNode body =
        isExistenceCheck ? BooleanNode.valueOf(response.isSuccessful()) : parseBody(response);
    variables.setResponse(body);
    // A refusal counts even where the case expects an error, which it would satisfy by accident.
    unsupportedFeature =
        findRefusals(response.status(), body)
            .flatMap(reason -> expectations.findUnsupportedFeature(reason).stream())
            .findFirst()
            .orElse(null);
    if (unsupportedFeature != null) {
      return false;
    }
    if (expectedError.isEmpty()) {
      boolean isAccepted =
          response.isSuccessful()
              || (isExistenceCheck && response.status() == 404)
              || arguments.path("ignore").asInt() == response.status();
      if (!isAccepted) {
        mismatches.add(
            "%s: expected success, found %d <%s>"
                .formatted(api, response.status(), body.at("/error/reason").asText()));
      }
      return isAccepted;
    }
    if (!isExpectedError(expectedError, response.status(), body)) {
      mismatches.add(
          "%s: expected error <%s>, found %d <%s>"
              .formatted(api, expectedError, response.status(), body.at("/error/reason").asText()));
    }
    return true;
  }

  private static JsonNode parseBody(ApiResponse response) throws IOException {
    if (response.getText().startsWith("---")) {
      return Checkout.YAML.readTree(response.body());
    }
    return response.getText().matches("(?s)\\s*[{\\[].*")
        ? response.parseJson()
        : TextNode.valueOf(response.getText());
  }

  /** Returns the reason of a 400, or those of the 400s among the items of a response. */
  private static Stream<String> findRefusals(int status, JsonNode body) {
    if (status == 400) {
      return Stream.of(body.at("/error/reason").asText());
    }
    return Stream.concat(
            body.path("items").valueStream().flatMap(JsonNode::valueStream),
            body.path("responses").valueStream())
        .filter(item -> item.path("status").asInt() == 400)
        .map(item -> item.at("/error/reason").asText());
  }

  private static boolean isExpectedError(String expected, int status, JsonNode body) {
    if (status < 400) {
      return false;
    }
    if (expected.startsWith("/")) {
      String error =
          Stream.concat(
                  body.findValuesAsText("type").stream(), body.findValuesAsText("reason").stream())
              .collect(Collectors.joining(" "));
      return Pattern.compile(expected.substring(1, expected.length() - 1)).matcher(error).find();
    }
    return expected.equals("request")
        ? !NAMED_STATUSES.containsValue(status)
        : status == NAMED_STATUSES.get(expected);
  }
}
