package io.cedarline.search.index;

import io.cedarline.common.id.HashRange;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexReader;

/**
 * An immutable, reference-counted view of a search index. Thread-safe. It stays usable after its
 * index is closed, forked or deleted.
 */
public interface SearchReader {
  /** Releases the reference that {@link SearchIndex#refresh} returned. */
  void release();

  /** Returns the Lucene reader, valid while the caller holds a reference. */
  IndexReader getLuceneReader();

  /** Returns the number of sources; nested objects do not count. */
  int getDocumentCount();

  /** Returns the id of a document whose source could not be indexed, if any. It reads no file. */
  Optional<String> findUnindexedId();

  /** Returns whether a document outside {@code range}, deleted or not, still takes space. */
  boolean holdsDocumentsOutside(HashRange range);

  /** Loads what a search of only {@code range} of this reader needs, so that none waits for it. */
  default void prepareFilter(HashRange range) {}

  /**
   * Returns up to {@code maxCount} ids with a value of a date field at or before the time, after
   * the first {@code skipCount} of them.
   */
  List<String> findIdsAtOrBefore(String field, long epochMillis, int skipCount, int maxCount);

  Optional<IndexedDocument> findDocument(String documentId);

  /** Passes each document in {@code range} to {@code consumer}, in no particular order. */
  void scanDocuments(HashRange range, Consumer<IndexedDocument> consumer);

  /**
   * Compares the view's data files with their checksums, and throws {@code CorruptDataException}.
   * The other files were checked when they were opened.
   */
  void verifyChecksums();
}
