package io.cedarline.search.matching;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One write to a document. {@code before} is null for a creation, and {@code after} for a deletion.
 */
public record DocumentChange(
    String id,
    long routingHash,
    @Nullable AnalyzedDocument before,
    @Nullable AnalyzedDocument after) {
  /** Returns the numeric doc values of {@code field} in both versions. */
  long[] readNumbers(String field) {
    long[] oldValues = before == null ? new long[0] : before.readNumbers(field);
    long[] newValues = after == null ? new long[0] : after.readNumbers(field);
    long[] values = Arrays.copyOf(oldValues, oldValues.length + newValues.length);
    System.arraycopy(newValues, 0, values, oldValues.length, newValues.length);
    return values;
  }

  /** Returns the hashes of the terms of both versions, for {@link QueryMatcher#findCandidates}. */
  public int[] computeTermHashes() {
    return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after))
        .flatMapToInt(AnalyzedDocument::streamTermHashes)
        .distinct()
        .toArray();
  }
}
