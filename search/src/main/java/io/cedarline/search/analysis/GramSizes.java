package io.cedarline.search.analysis;

import io.cedarline.search.parameter.Parameters;

/** The {@code min_gram} and {@code max_gram} parameters. */
record GramSizes(int minimum, int maximum) {
  static final int MAX_SIZE = 1024;

  static GramSizes read(Parameters parameters, int maxDifference) {
    int minimum = parameters.getInteger("min_gram", 1, 1, MAX_SIZE);
    int maximum = parameters.getInteger("max_gram", 2, minimum, MAX_SIZE);
    if (maximum - minimum > maxDifference) {
      throw parameters.createError(
          "[max_gram] minus [min_gram] is %d, but [index.max_ngram_diff] is %d"
              .formatted(maximum - minimum, maxDifference));
    }
    return new GramSizes(minimum, maximum);
  }
}
