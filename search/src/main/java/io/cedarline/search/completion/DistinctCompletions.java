package io.cedarline.search.completion;

import io.cedarline.common.runtime.Cancellation;
import io.cedarline.common.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the options of {@code skip_duplicates}: from the best input down, each one whose text and
 * document are both unused.
 *
 * <p>The documents of other nodes can only take texts away. A document that gets no option here
 * therefore gets none in the cluster, and one that does may have to fall back to a later input.
 *
 * <p>It buffers only the inputs within two limits. If the selection needs others, the caller
 * collects again into {@link #createSuccessor}. One thread owns an instance.
 */
final class DistinctCompletions implements CompletionCollector {
  private static final int INITIAL_DOCUMENTS_PER_TEXT = 2;
  private static final int LIMIT_GROWTH_FACTOR = 4;

  /** A buffered input and its entries in a {@link Selection}, without its characters. */
  private static final int BYTES_PER_INPUT = 160;

  private record InputKey(int document, String text) {}

  /**
   * @param inputsByDocument in the order of the options, the input of each and then its fallbacks
   * @param retainedInputs those up to the last option, without repeats and within the limits
   * @param hasExhaustedText whether a text remained unused after its last retained input
   */
  private record Selection(
      Map<Integer, List<Completion>> inputsByDocument,
      List<Completion> retainedInputs,
      boolean hasExhaustedText) {}

  private final int size;
  private final int maxOptionCount;
  private final int maxDocumentsPerText;
  private final MemoryAccount memory;
  private List<Completion> inputs = new ArrayList<>();
  private int compactionThreshold;
  private float minScore = Float.NEGATIVE_INFINITY;

  DistinctCompletions(int size, MemoryAccount memory) {
    this(size, size, INITIAL_DOCUMENTS_PER_TEXT, memory);
  }

  private DistinctCompletions(
      int size, int maxOptionCount, int maxDocumentsPerText, MemoryAccount memory) {
    this.size = size;
    this.maxOptionCount = maxOptionCount;
    this.maxDocumentsPerText = maxDocumentsPerText;
    this.memory = memory;
    compactionThreshold = maxOptionCount;
  }

  @Override
  public boolean isCompetitive(float score) {
    return score > minScore;
  }

  @Override
  public void addCompletion(Completion completion) {
    memory.reserve(estimateBytes(completion));
    inputs.add(completion);
    if (inputs.size() >= compactionThreshold) {
      Selection selection = selectOptions(maxOptionCount);
      replaceInputs(selection.retainedInputs);
      if (selection.inputsByDocument.size() == maxOptionCount) {
        minScore = inputs.getLast().score();
      }
      compactionThreshold = Math.max(maxOptionCount, inputs.size() + inputs.size() / 4 + 1);
    }
  }

  /** Returns whether {@link #drainOptions} gives the result that no limit would give. */
  boolean isComplete() {
    Selection selection = selectOptions(size);
    return !selection.hasExhaustedText
        && (selection.inputsByDocument.size() == size || minScore == Float.NEGATIVE_INFINITY);
  }

  /**
   * Empties the buffer, and returns a collector with higher limits. A better input displaces at
   * most two options, so twice {@code size} options suffice, and so do {@code size} documents for
   * each text.
   */
  DistinctCompletions createSuccessor() {
    replaceInputs(new ArrayList<>());
    return new DistinctCompletions(
        size, 2 * size, LIMIT_GROWTH_FACTOR * maxDocumentsPerText, memory);
  }

  /** Empties the buffer, and returns for each option its input and then its fallbacks. */
  List<List<Completion>> drainOptions() {
    Selection selection = selectOptions(size);
    replaceInputs(new ArrayList<>());
    return List.copyOf(selection.inputsByDocument.values());
  }

  private Selection selectOptions(int optionCount) {
    Cancellation.countWork(inputs.size());
    inputs.sort(Completion.BEST_FIRST);
    Map<Integer, List<Completion>> inputsByDocument = new LinkedHashMap<>();
    List<Completion> retainedInputs = new ArrayList<>();
    Set<InputKey> keys = new HashSet<>();
    Map<String, Integer> documentCounts = new HashMap<>();
    Set<String> usedTexts = new HashSet<>();
    boolean hasExhaustedText = false;
    for (int i = 0; i < inputs.size() && inputsByDocument.size() < optionCount; i++) {
      Completion input = inputs.get(i);
      if (!keys.add(new InputKey(input.document(), input.text()))) {
        continue;
      }
      int documentCount = documentCounts.merge(input.text(), 1, Integer::sum);
      if (documentCount > maxDocumentsPerText) {
        continue;
      }
      retainedInputs.add(input);
      if (usedTexts.contains(input.text())) {
        continue;
      }
      List<Completion> documentInputs =
          inputsByDocument.computeIfAbsent(input.document(), _ -> new ArrayList<>());
      if (documentInputs.isEmpty()) {
        usedTexts.add(input.text());
      } else {
        hasExhaustedText |= documentCount == maxDocumentsPerText;
      }
      // The other options take fewer than size texts.
      if (documentInputs.size() < size) {
        documentInputs.add(input);
      }
    }
    return new Selection(inputsByDocument, retainedInputs, hasExhaustedText);
  }

  private void replaceInputs(List<Completion> retainedInputs) {
    memory.release(sumBytes(inputs) - sumBytes(retainedInputs));
    inputs = retainedInputs;
  }

  private static long sumBytes(List<Completion> completions) {
    return completions.stream().mapToLong(DistinctCompletions::estimateBytes).sum();
  }

  private static long estimateBytes(Completion completion) {
    return BYTES_PER_INPUT + 2L * (completion.text().length() + completion.context().length());
  }
}
