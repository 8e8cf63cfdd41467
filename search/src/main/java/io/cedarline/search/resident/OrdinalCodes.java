package io.cedarline.search.resident;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;

/** The code in {@code dictionary} of each ordinal of a keyword field in one segment. */
record OrdinalCodes(TermDictionary dictionary, int[] codes, boolean hasOneValuePerDocument) {
  static OrdinalCodes load(SortedSetDocValues source, int maxDoc, TermDictionary dictionary)
      throws IOException {
    IntStream.Builder codes = IntStream.builder();
    dictionary.addAll(source.termsEnum(), codes);
    return new OrdinalCodes(
        dictionary,
        codes.build().toArray(),
        DocValues.unwrapSingleton(source) != null && source.cost() == maxDoc);
  }
}
