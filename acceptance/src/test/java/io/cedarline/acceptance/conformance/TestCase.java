package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * One section of a YAML file.
 *
 * @param file the path below the suite's root, such as {@code get/10_basic.yml}
 * @param steps the steps of the file's {@code setup}, followed by the section's own
 */
record TestCase(String file, String title, List<JsonNode> steps, List<JsonNode> teardownSteps) {
  String getName() {
    return file + ": " + title;
  }

  String getDirectory() {
    return file.substring(0, file.indexOf('/'));
  }
}
