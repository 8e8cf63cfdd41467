package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.util.Accountable;

/**
 * Identifies cached data of type {@code V}. Equal keys must load equal data from one segment,
 * whichever of its documents are deleted.
 */
public interface ResidentKey<V extends Accountable> {
  /** Returns roughly how much memory the key itself holds. */
  long estimateBytes();

  /**
   * Returns how many times as often as postings the data must be used to keep its memory. The ratio
   * is above one if each of its bytes saves less time.
   */
  default double getRequiredUseRatio() {
    return 1;
  }

  /**
   * Asks {@code view} for this key's data, to load it into a new segment before searches need it. A
   * key that does not say how to compute its data leaves that to the first search.
   */
  default void preload(ResidentView view) throws IOException {}
}
