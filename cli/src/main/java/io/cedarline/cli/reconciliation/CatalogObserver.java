package io.cedarline.cli.reconciliation;

import io.cedarline.cli.workload.Listing;

/** Receives every version of every listing once, from many threads and in no particular order. */
public interface CatalogObserver {
  /** {@code isCurrent} is false for a version that was later updated, deleted or expired. */
  void observeVersion(String id, Listing listing, boolean isCurrent);
}
