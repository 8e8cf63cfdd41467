package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds which spellings of one type the values of a column use. One thread owns it. */
final class SpellingTally {
  /** A value, and the line that it is on. */
  record Example(long line, String text) {}

  private final List<? extends Spelling> spellings;

  /** The spellings for which there is a value that no other accepts. */
  private final Set<Spelling> provenSpellings = new HashSet<>();

  private long acceptedCount;
  private @Nullable Example firstMisfit;
  private @Nullable Example firstAmbiguous;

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
      provenSpellings.addAll(readings.keySet());
    } else if (firstAmbiguous == null && readings.values().stream().distinct().count() > 1) {
      firstAmbiguous = value;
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

  boolean isProven(Spelling spelling) {
    return provenSpellings.contains(spelling);
  }

  boolean hasProvenSpelling() {
    return !provenSpellings.isEmpty();
  }

  /** Throws if a value has two readings, and the other values prove neither or both. */
  ValueParser selectParser(String columnName) {
    if (firstAmbiguous == null) {
      return ValueParser.combine(spellings);
    }
    Map<Spelling, JsonNode> readings = findReadings(firstAmbiguous.text());
    List<Spelling> candidates =
        readings.keySet().stream().filter(provenSpellings::contains).toList();
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    String choices =
        readings.entrySet().stream()
            .map(
                reading ->
                    reading.getKey().describeOption() + " for " + reading.getValue().asText())
            .collect(Collectors.joining(", or "));
    throw Messages.createFileError(
        firstAmbiguous.line(),
        "column [%s] has the ambiguous value %s; pass %s"
            .formatted(columnName, Messages.quoteValue(firstAmbiguous.text()), choices));
  }
}
