package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.input.RowSource;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** The mappings by which one run of a load converts its rows. Thread-safe. */
final class LoadMappings {
  private final TargetIndex index;
  private final TargetIndex.Description description;
  private final Map<String, String> newFields;
  private final Map<String, JsonNode> decimalFields;
  private final String digest;

  /** Prepares {@code source} for reading rows. It changes nothing in the index. */
  LoadMappings(
      TargetIndex index,
      TargetIndex.Description description,
      RowSource source,
      Consumer<String> warnings) {
    this.index = index;
    this.description = description;
    newFields = source.resolveFields(description.mappings(), ColumnTypes.NONE, warnings);
    decimalFields = source.defineDecimalFields(description.mappings());
    digest = UUID.nameUUIDFromBytes(source.getColumnTypes().toString().getBytes(UTF_8)).toString();
  }

  /** Runs with equal digests make the same bytes of each row. */
  String getDigest() {
    return digest;
  }

  /** Maps the fields whose types were inferred. It must precede the first row. */
  void addNewFields(Consumer<String> results) throws IOException {
    if (!newFields.isEmpty()) {
      index.addFields(newFields).checkSuccess();
      results.accept("Mapped new fields: " + newFields);
    }
    if (!decimalFields.isEmpty()) {
      index.putProperties(Json.MAPPER.valueToTree(decimalFields)).checkSuccess();
    }
  }

  /** Throws unless the rows that an earlier run sent with {@code earlierDigest} fit this run's. */
  void checkResumable(String earlierDigest) throws IOException {
    if (!earlierDigest.equals(digest)) {
      throw new IOException(
          "the mappings of index [%s] have changed since this load began; pass --restart"
              .formatted(description.name()));
    }
  }

  /** Throws if the index or the alias has changed. It follows each batch. */
  void checkIndex() throws IOException {
    index.checkIdentity(description);
  }
}
