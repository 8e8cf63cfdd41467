package io.cedarline.search.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.runtime.AbortedException;
import io.cedarline.search.analysis.AnalysisBudget;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A document's source, and the schema that indexes it. */
public record MappedSource(IndexSchema schema, ObjectNode source) {

  /**
   * Throws a 400 unless all text can be indexed within the {@link AnalysisBudget}. Text is exempt
   * if the stored document that this one derives from has it with the same error, because earlier
   * releases had fewer limits. Too slow for an event loop.
   */
  public void validateAnalysis(Supplier<Optional<MappedSource>> storedFinder) {
    AnalysisLosses losses = findLosses();
    if (!losses.reasons().isEmpty()
        && storedFinder.get().filter(stored -> inheritsLosses(losses, stored)).isEmpty()) {
      throw FieldType.createError(losses.reasons().values().iterator().next());
    }
  }

  private AnalysisLosses findLosses() {
    try {
      return AnalysisBudget.createForDocument()
          .callMetered(() -> schema.findAnalysisLosses(source));
    } catch (AbortedException e) {
      return new AnalysisLosses(Map.of("*", e.getError().getReason()), true);
    }
  }

  private boolean inheritsLosses(AnalysisLosses losses, MappedSource stored) {
    Set<String> fields =
        losses.affectsAllFields() ? findAnalyzedFields() : losses.reasons().keySet();
    return schema.readValues(source, fields).equals(stored.schema.readValues(stored.source, fields))
        && stored.findLosses().containsAll(losses);
  }

  private Set<String> findAnalyzedFields() {
    return schema.findFields("*").stream()
        .filter(
            type ->
                type instanceof TextFieldType
                    || (type instanceof KeywordFieldType keyword && keyword.hasNormalizer()))
        .map(FieldType::getName)
        .collect(Collectors.toSet());
  }
}
