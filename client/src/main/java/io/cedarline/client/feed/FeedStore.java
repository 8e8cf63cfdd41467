package io.cedarline.client.feed;

import org.jspecify.annotations.Nullable;

/**
 * Where a consumer's output and its cursor live together. One thread calls it.
 *
 * @param <E> the failure of the underlying storage, such as {@code SQLException}
 */
public interface FeedStore<E extends Exception> {
  /** Returns the end cursor of the last stored page, or null if there is none. */
  @Nullable String loadCursor() throws E;

  /**
   * Stores the output of the page's events and its end cursor, atomically and durably. It must
   * throw unless the stored cursor is the page's start cursor: that fences a second process.
   */
  void storePage(FeedPage page) throws E;
}
