package io.cedarline.cli.load;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.input.NewFields;
import io.cedarline.cli.input.RowSource;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;

/** The mappings by which one run of a load converts its rows. Thread-safe. */
final class LoadMappings {
  private static final String RESTART_ADVICE =
      "The rows that were sent keep the values of the former types. Pass --restart to load the"
          + " whole file by the new mappings.";

  private final TargetIndex index;
  private final TargetIndex.Description description;
  private final RowSource source;
  private final Map<String, ObjectNode> newFields;
  private final ColumnTypes types;
  private final List<String> reinterpretedColumns;

  /**
   * Prepares {@code source} for reading rows, or throws if the user must map a field first. It
   * changes nothing in the index.
   */
  LoadMappings(
      TargetIndex index,
      TargetIndex.Description description,
      RowSource source,
      Consumer<String> warnings) {
    this.index = index;
    this.description = description;
    this.source = source;
    // A warning says how values are loaded, which would be false before a refusal.
    List<String> pendingWarnings = new ArrayList<>();
    newFields = source.resolveFields(description.mappings(), pendingWarnings::add);
    pendingWarnings.forEach(warnings);
    types = source.findColumnTypes(description.mappings());
    reinterpretedColumns = source.listReinterpretedColumns(description.mappings());
  }

  /** Runs with equal digests make the same bytes of each row. */
  String getDigest() {
    String digest = computeDigest(types.fields());
    return reinterpretedColumns.isEmpty()
        ? digest
        : DigestUtils.sha256Hex(digest + reinterpretedColumns);
  }

  /** Returns whether a load whose {@code digest} matches has converted some column differently. */
  boolean hasFormerConversion(String digest) {
    return !reinterpretedColumns.isEmpty() && !digest.equals(getDigest());
  }

  /** Converts rows as the load with the matching {@code digest} did. It precedes the first row. */
  void selectConversion(String digest, Consumer<String> warnings) {
    if (hasFormerConversion(digest)) {
      source.useFormerConversion(description.mappings());
      warnings.accept(
          ("an earlier release began this load, and sent the columns %s as text in NFKC, without"
                  + " markers such as n/a, and without applying --date-format or a decimal"
                  + " separator. The remaining rows keep that reading. To convert those columns,"
                  + " load the file into a new index.")
              .formatted(reinterpretedColumns));
    }
  }

  /** Also accepts a digest of release 0.3.0 or 0.4.0. */
  boolean matchesDigest(String digest) {
    return digest.equals(getDigest())
        || types.formerFields().stream().anyMatch(fields -> digest.equals(computeDigest(fields)));
  }

  /** Returns the digest of the {@code columnTypes} in a checkpoint of release 0.3.0. */
  static String computeDigest(JsonNode columnTypes) {
    return computeDigest(
        Json.MAPPER.convertValue(
            columnTypes.path("fields"), new TypeReference<Map<String, ColumnTypes.Field>>() {}));
  }

  private static String computeDigest(Map<String, ColumnTypes.Field> fields) {
    return DigestUtils.sha256Hex(Json.MAPPER.valueToTree(new TreeMap<>(fields)).toString());
  }

  /** Maps the fields whose types were inferred. It must precede the first row. */
  void addNewFields(Consumer<String> results) throws IOException {
    if (newFields.isEmpty()) {
      return;
    }
    Map<String, String> typesByPath = new LinkedHashMap<>();
    newFields.forEach(
        (path, definition) -> typesByPath.put(path, definition.path("type").asText()));
    String mappingsJson = NewFields.formatMappings(newFields);
    ApiResponse response = index.putMappings(mappingsJson);
    if (response.status() == 400 || response.status() == 403) {
      throw new IOException(
          "cannot map the new fields: %s. No row was written. %s:%n%s"
              .formatted(
                  response,
                  response.status() == 400
                      ? "Correct the file's names or the index. The refused mappings are"
                      : "Ask an administrator to add these mappings to the index",
                  mappingsJson));
    }
    response.checkSuccess();
    results.accept("Mapped new fields: " + typesByPath);
  }

  /** Throws unless the rows that an earlier run sent with {@code earlierDigest} fit this run's. */
  void checkResumable(String earlierDigest) throws IOException {
    if (!matchesDigest(earlierDigest)) {
      throw new IOException(
          "the mappings of index [%s] have changed since this load began. %s"
              .formatted(description.name(), RESTART_ADVICE));
    }
  }

  /** Throws if the index, the alias or the type of a column has changed. It follows each batch. */
  void checkIndex() throws IOException {
    Map<String, ColumnTypes.Field> current =
        source.findColumnTypes(index.fetchMappings(description)).fields();
    Map<String, ColumnTypes.Field> expected = types.fields();
    Set<String> changedNames = new TreeSet<>(expected.keySet());
    changedNames.addAll(current.keySet());
    changedNames.removeIf(name -> Objects.equals(expected.get(name), current.get(name)));
    if (!changedNames.isEmpty()) {
      throw new IOException(
          "the mappings of index [%s] have changed for %s during the load. %s"
              .formatted(description.name(), changedNames, RESTART_ADVICE));
    }
  }
}
