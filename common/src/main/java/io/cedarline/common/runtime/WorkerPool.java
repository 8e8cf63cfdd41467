package io.cedarline.common.runtime;

/** The thread pools for work that blocks or takes long. Submitters bound their own backlog. */
public enum WorkerPool {
  /** Writes and syncs the log. Nothing else may delay it. */
  LOG,
  /** Reads log segments for feeds and lagging followers, and documents for gets. */
  READ,
  /** Updates, refreshes and commits search indices. */
  INDEXING,
  /**
   * Analyses documents before their commit. Its stacks are far smaller than those of {@link
   * #INDEXING}, so a pattern that passes here overflows on no replica, whether compiled or not.
   */
  ANALYSIS,
  /** Reads, parses and validates the documents of large write requests. */
  PREFETCH,
  /** Executes searches. */
  SEARCH,
  /** Opens and forks document stores. A split holds writes until then, so no copy may delay it. */
  STORE,
  /** Checkpoints, copies and housekeeping scans. */
  BACKGROUND,
  /**
   * Reads and analyses changes for the result cache, which is optional and must delay no other
   * work.
   */
  CACHE
}
