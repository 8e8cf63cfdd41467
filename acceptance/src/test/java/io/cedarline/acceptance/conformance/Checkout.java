package io.cedarline.acceptance.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** Reads the REST tests and API descriptions of an OpenSearch source tree. */
final class Checkout {
  static final YAMLMapper YAML = new YAMLMapper();

  private final Path root;
  private final Path specification;

  Checkout(Path root) {
    this.root = root;
    specification = root.resolve("rest-api-spec/src/main/resources/rest-api-spec");
    if (!Files.isDirectory(specification)) {
      throw new IllegalArgumentException(
          "[" + root + "] is not an OpenSearch checkout: [" + specification + "] is missing");
    }
  }

  String readVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(root.resolve("buildSrc/version.properties"))) {
      properties.load(input);
    }
    return properties.getProperty("opensearch");
  }

  /** Returns the URLs and parameters of an API, such as {@code indices.create}. */
  JsonNode readApi(String name) throws IOException {
    return Json.MAPPER.readTree(specification.resolve("api/" + name + ".json").toFile()).get(name);
  }

  List<TestCase> readCases(String directory) throws IOException {
    List<TestCase> cases = new ArrayList<>();
    try (Stream<Path> files = Files.list(specification.resolve("test").resolve(directory))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".yml")).sorted().toList()) {
        cases.addAll(readFile(directory + "/" + file.getFileName(), file));
      }
    }
    return cases;
  }

  private static List<TestCase> readFile(String name, Path file) throws IOException {
    List<Map.Entry<String, JsonNode>> sections = new ArrayList<>();
    try (MappingIterator<JsonNode> documents =
        YAML.readerFor(JsonNode.class).readValues(file.toFile())) {
      documents.forEachRemaining(document -> sections.addAll(document.properties()));
    }
    List<JsonNode> setup = removeSection(sections, "setup");
    List<JsonNode> teardown = removeSection(sections, "teardown");
    return sections.stream()
        .map(
            section ->
                new TestCase(
                    name,
                    section.getKey(),
                    Stream.concat(setup.stream(), section.getValue().valueStream()).toList(),
                    teardown))
        .toList();
  }

  private static List<JsonNode> removeSection(
      List<Map.Entry<String, JsonNode>> sections, String title) {
    List<JsonNode> steps =
        sections.stream()
            .filter(section -> section.getKey().equals(title))
            .flatMap(section -> section.getValue().valueStream())
            .toList();
    sections.removeIf(section -> section.getKey().equals(title));
    return steps;
  }
}
