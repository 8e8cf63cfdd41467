package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.search.completion.Completion;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The hits of a completion. Their sort values are the score, text and context of an input, and
 * their collapse key is its text. The same three values follow for each fallback: an input that
 * replaces the previous one if a document of another node or index has taken that text.
 */
public final class CompletionHits {
  private static final int VALUES_PER_INPUT = 3;

  private CompletionHits() {}

  static List<JsonNode> createSortValues(List<Completion> inputs) {
    return inputs.stream()
        .flatMap(
            input ->
                Stream.<JsonNode>of(
                    FloatNode.valueOf(input.score()),
                    TextNode.valueOf(input.text()),
                    TextNode.valueOf(input.context())))
        .toList();
  }

  /** Returns the hit of the same document for its next input. */
  public static Optional<Hit> findFallback(Hit hit) {
    List<JsonNode> values = hit.sortValues().subList(VALUES_PER_INPUT, hit.sortValues().size());
    return values.isEmpty() ? Optional.empty() : Optional.of(replaceSortValues(hit, values));
  }

  public static Hit removeFallbacks(Hit hit) {
    return replaceSortValues(hit, List.copyOf(hit.sortValues().subList(0, VALUES_PER_INPUT)));
  }

  private static Hit replaceSortValues(Hit hit, List<JsonNode> values) {
    return new Hit(
        hit.id(),
        hit.routingHash(),
        values.getFirst().floatValue(),
        values,
        hit.targetIndex(),
        hit.document(),
        values.get(1));
  }
}
