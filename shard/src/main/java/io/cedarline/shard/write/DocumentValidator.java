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
  private static final int BYTES_PER_COST = 8;

  private final List<IndexDefinition> definitions;
  private List<IndexSchema> schemas;
  private long cost;

  public DocumentValidator(List<IndexDefinition> definitions) {
    this.definitions = definitions;
    this.schemas = definitions.stream().map(IndexSchema::of).toList();
  }

  /** Returns whether {@code document} fits every definition without a new field, or throws. */
  boolean fitsWithoutNewFields(ObjectNode document) {
    return schemas.stream().allMatch(schema -> schema.validate(document, this::addCost).isEmpty());
  }

  /** Adds the new fields of {@code document}. If it does not fit, throws and adds none. */
  public void validate(ObjectNode document) {
    List<IndexSchema> extended = new ArrayList<>(schemas.size());
    for (int i = 0; i < schemas.size(); i++) {
      IndexSchema schema = schemas.get(i);
      Optional<String> mappings = schema.validate(document, this::addCost);
      extended.add(
          mappings.isEmpty()
              ? schema
              : IndexSchema.of(definitions.get(i).withMappings(mappings.get())));
    }
    schemas = extended;
  }

  private void addCost(long addedCost) {
    cost += addedCost;
  }

  /** Returns the work so far, as the bytes of JSON that take as long to parse. */
  long getWorkBytes() {
    return BYTES_PER_COST * cost;
  }

  /** Returns the next version of a definition that needs new fields, if there is one. */
  public Optional<IndexDefinition> findExtendedDefinition() {
    return schemas.stream()
        .map(IndexSchema::getDefinition)
        .filter(definition -> !definitions.contains(definition))
        .findFirst();
  }
}
