package io.cedarline.search.highlight;

import org.apache.lucene.util.BytesRef;

/**
 * The offsets of a token that the query matches.
 *
 * @param label the term or pattern that matches it
 * @param frequency the number of matches with that label in the text
 */
record Match(int start, int end, BytesRef label, int frequency) {
  /** Includes the token that it comes from, and its entry in a passage. */
  static final int ESTIMATED_BYTES = 96;
}
