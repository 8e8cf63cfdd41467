package io.cedarline.search.resident;

import org.apache.lucene.util.Accountable;

/**
 * Identifies cached data of type {@code V}. Equal keys must load equal data from one segment,
 * whichever of its documents are deleted.
 */
public interface ResidentKey<V extends Accountable> {
  /** Returns roughly how much memory the key itself holds. */
  long estimateBytes();
}
