package io.cedarline.shard.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.search.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Checks a run of documents against one or more definitions, and collects the dynamic fields that
 * they add. One thread owns an instance.
 */
public final class DocumentValidator {
  private final List<IndexDefinition> definitions;
  private List<IndexSchema> schemas;
  private long parsedMappingBytes;

  public DocumentValidator(List<IndexDefinition> definitions) {
    this.definitions = definitions;
    this.schemas = definitions.stream().map(IndexSchema::of).toList();
  }

  /** Returns whether {@code document} fits every definition without a new field, or throws. */
  boolean fitsWithoutNewFields(ObjectNode document) {
    return schemas.stream().allMatch(schema -> schema.validate(document).isEmpty());
  }

  /** Adds the new fields of {@code document}. If it does not fit, throws and adds none. */
  public void validate(ObjectNode document) {
    List<IndexSchema> extended = new ArrayList<>(schemas.size());
    for (int i = 0; i < schemas.size(); i++) {
      IndexSchema schema = schemas.get(i);
      Optional<String> mappings = schema.validate(document);
      parsedMappingBytes += mappings.map(String::length).orElse(0);
      extended.add(
          mappings.isEmpty()
              ? schema
              : IndexSchema.of(definitions.get(i).withMappings(mappings.get())));
    }
    schemas = extended;
  }

  /** Returns how much work new fields have caused: each makes the mappings be parsed again. */
  long getParsedMappingBytes() {
    return parsedMappingBytes;
  }

  /** Returns the next version of a definition that needs new fields, if there is one. */
  public Optional<IndexDefinition> findExtendedDefinition() {
    return schemas.stream()
        .map(IndexSchema::getDefinition)
        .filter(definition -> !definitions.contains(definition))
        .findFirst();
  }
}
