package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds which spellings of one type the values of a column use. One thread owns it. */
final class SpellingTally {
  /** A value, and the line that it is on. */
  record Example(long line, String text) {}

  /** The ratio of fewer proofs to the ambiguous values does not tell them from typing errors. */
  private static final int MIN_PROOF_COUNT = 10;

  private final List<? extends Spelling> spellings;

  /** For each spelling, the first value that no other accepts. */
  private final Map<Spelling, Example> proofs = new LinkedHashMap<>();

  private final Map<Spelling, Long> proofCounts = new LinkedHashMap<>();
  private long acceptedCount;
  private long ambiguousCount;
  private @Nullable Example firstMisfit;
  private @Nullable Example firstAmbiguous;
  private @Nullable Example lastAmbiguous;

  SpellingTally(List<? extends Spelling> spellings) {
    this.spellings = spellings;
  }

  /** Returns whether some spelling accepts the value. */
  boolean addValue(Example value) {
    Map<Spelling, JsonNode> readings = findReadings(value.text());
    if (readings.isEmpty()) {
      addMisfit(value);
      return false;
    }
    acceptedCount++;
    if (readings.size() == 1) {
      Spelling spelling = readings.keySet().iterator().next();
      proofs.putIfAbsent(spelling, value);
      proofCounts.merge(spelling, 1L, Long::sum);
    } else if (readings.values().stream().distinct().count() > 1) {
      firstAmbiguous = Objects.requireNonNullElse(firstAmbiguous, value);
      lastAmbiguous = value;
      ambiguousCount++;
    }
    return true;
  }

  /** Records a value that no spelling accepts. */
  void addMisfit(Example value) {
    firstMisfit = Objects.requireNonNullElse(firstMisfit, value);
  }

  private Map<Spelling, JsonNode> findReadings(String text) {
    Map<Spelling, JsonNode> readings = new LinkedHashMap<>();
    for (Spelling spelling : spellings) {
      JsonNode reading = spelling.parseValue(text);
      if (reading != null) {
        readings.put(spelling, reading);
      }
    }
    return readings;
  }

  long getAcceptedCount() {
    return acceptedCount;
  }

  @Nullable Example getFirstMisfit() {
    return firstMisfit;
  }

  /** Returns the first value that two spellings read differently. */
  @Nullable Example getFirstAmbiguous() {
    return firstAmbiguous;
  }

  @Nullable Example getLastAmbiguous() {
    return lastAmbiguous;
  }

  boolean isProven(Spelling spelling) {
    return proofs.containsKey(spelling);
  }

  @Nullable Example findProof(Spelling spelling) {
    return proofs.get(spelling);
  }

  /** Returns the proven spelling, if there is exactly one. */
  @Nullable Spelling findSoleProvenSpelling() {
    return proofs.size() == 1 ? proofs.keySet().iterator().next() : null;
  }

  long countProofs(Spelling spelling) {
    return proofCounts.getOrDefault(spelling, 0L);
  }

  /**
   * Returns whether the proofs may be typing errors: each stands against {@code minRatio} ambiguous
   * values or more, or they are few and do not outnumber those.
   */
  boolean hasRareProofs(int minRatio) {
    long proofCount = proofs.keySet().stream().mapToLong(this::countProofs).sum();
    return proofCount * (proofCount < MIN_PROOF_COUNT ? 1 : minRatio) <= ambiguousCount;
  }

  boolean hasProvenSpelling() {
    return !proofs.isEmpty();
  }

  /** Returns the spelling of the ambiguous values, if there are some and the others prove one. */
  @Nullable Spelling resolveAmbiguity() {
    if (firstAmbiguous == null) {
      return null;
    }
    List<Spelling> candidates =
        findReadings(firstAmbiguous.text()).keySet().stream().filter(proofs::containsKey).toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  /** Throws if a value has two readings, and the other values prove neither or both. */
  ValueParser selectParser(String columnName) {
    if (firstAmbiguous == null) {
      return ValueParser.combine(spellings);
    }
    Spelling spelling = resolveAmbiguity();
    if (spelling != null) {
      return spelling;
    }
    throw createAmbiguityError(columnName, firstAmbiguous);
  }

  IllegalArgumentException createAmbiguityError(String columnName, Example value) {
    return Messages.createFileError(
        value.line(),
        "column [%s] has the ambiguous value %s; pass %s"
            .formatted(
                columnName, Messages.quoteValue(value.text()), describeChoices(columnName, value)));
  }

  /** Returns the error for a {@code value} that disproves the option for the whole file. */
  IllegalArgumentException createContradiction(
      String columnName, Example value, Spelling fileSpelling) {
    return Messages.createFileError(
        value.line(),
        "column [%s] has %s, which contradicts the option for the whole file; add %s, or %s if the value is invalid"
            .formatted(
                columnName,
                Messages.quoteValue(value.text()),
                describeChoices(columnName, value),
                fileSpelling.describeOption(columnName)));
  }

  private String describeChoices(String columnName, Example value) {
    return findReadings(value.text()).entrySet().stream()
        .map(
            reading ->
                reading.getKey().describeOption(columnName) + " for " + reading.getValue().asText())
        .collect(Collectors.joining(", or "));
  }
}
