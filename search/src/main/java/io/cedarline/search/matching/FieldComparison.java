package io.cedarline.search.matching;

import java.util.Arrays;

/** Compares one field of two analysed documents. */
public final class FieldComparison {
  private FieldComparison() {}

  /** Returns whether an aggregation reads the same values from both. */
  static boolean haveEqualDocValues(AnalyzedDocument first, AnalyzedDocument second, String field) {
    return Arrays.equals(first.readNumbers(field), second.readNumbers(field))
        && Arrays.deepEquals(
            first.readKeywords(field).toArray(), second.readKeywords(field).toArray());
  }

  /** Returns whether no {@link Condition} or sort can tell them apart by {@code field}. */
  public static boolean areEqual(AnalyzedDocument first, AnalyzedDocument second, String field) {
    AnalyzedDocument.TermIterator firstTerms = first.iterateTerms(field);
    AnalyzedDocument.TermIterator secondTerms = second.iterateTerms(field);
    while (firstTerms.advance()) {
      if (!secondTerms.advance()
          || !firstTerms.term.bytesEquals(secondTerms.term)
          || firstTerms.frequency != secondTerms.frequency) {
        return false;
      }
    }
    return !secondTerms.advance()
        && firstTerms.norm == secondTerms.norm
        && first.hasField(field) == second.hasField(field)
        && haveEqualDocValues(first, second, field);
  }
}
