package io.cedarline.search.completion;

import java.util.Comparator;
import org.apache.lucene.util.BytesRef;

/**
 * A matching input of a document.
 *
 * @param context the matching context as a term holds it, or empty
 */
public record Completion(int document, String text, float score, String context) {
  static final Comparator<Completion> BEST_FIRST =
      Comparator.comparingDouble((Completion each) -> -each.score)
          .thenComparing(each -> new BytesRef(each.text))
          .thenComparingInt(Completion::document);
}
