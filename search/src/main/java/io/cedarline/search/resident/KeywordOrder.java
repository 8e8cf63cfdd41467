package io.cedarline.search.resident;

import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * An order of documents by a keyword field. A key is the term's ordinal, scaled to the range of a
 * long, so that the keys of one term are close in segments with similar terms.
 *
 * @param isMissingGreatest whether a missing term compares above all others, before any reversal
 */
public record KeywordOrder(
    String field, boolean descending, SortedSetSelector.Type selector, boolean isMissingGreatest)
    implements TermOrder {
  @Override
  public Reader openReader(LeafReader segment) throws IOException {
    return new OrdinalReader(this, segment);
  }

  @Override
  public boolean hasExactKeys() {
    return true;
  }

  @Override
  public int compareTerms(@Nullable BytesRef first, @Nullable BytesRef second) {
    int order =
        first != null && second != null
            ? first.compareTo(second)
            : Boolean.compare(first == null, second == null) * (isMissingGreatest ? 1 : -1);
    return descending ? -order : order;
  }

  private SortedDocValues openValues(LeafReader segment) throws IOException {
    return SortedSetSelector.wrap(DocValues.getSortedSet(segment, field), selector);
  }

  private static final class OrdinalReader implements Reader {
    /** Looking up an ordinal decompresses a block of terms, so short results are cached. */
    private static final int MAX_CACHED_TERM_BYTES = 128;

    private static final int CACHE_SIZE = 32;

    private record CachedTerm(int ordinal, BytesRef term) {}

    private final KeywordOrder order;
    private final LeafReader segment;
    private final long keysPerOrdinal;
    private final long directionMask;
    private final long missingKey;
    private final @Nullable CachedTerm[] cachedTerms = new CachedTerm[CACHE_SIZE];
    private SortedDocValues values;

    OrdinalReader(KeywordOrder order, LeafReader segment) throws IOException {
      this.order = order;
      this.segment = segment;
      values = order.openValues(segment);
      keysPerOrdinal = Long.MAX_VALUE / (values.getValueCount() + 1L);
      directionMask = order.descending ? -1 : 0;
      missingKey = (order.isMissingGreatest ? Long.MAX_VALUE : -1) ^ directionMask;
    }

    @Override
    public long readKey(int doc) throws IOException {
      if (doc < values.docID()) {
        values = order.openValues(segment);
      }
      return values.advanceExact(doc)
          ? (values.ordValue() * keysPerOrdinal) ^ directionMask
          : missingKey;
    }

    @Override
    public long findKey(@Nullable BytesRef term) throws IOException {
      if (term == null) {
        return missingKey;
      }
      int position = values.lookupTerm(term);
      return ((position >= 0 ? position : ~position) * keysPerOrdinal) ^ directionMask;
    }

    @Override
    public @Nullable BytesRef readTerm(int doc, long key) throws IOException {
      if (key == missingKey) {
        return null;
      }
      int ordinal = (int) ((key ^ directionMask) / keysPerOrdinal);
      CachedTerm cached = cachedTerms[ordinal % CACHE_SIZE];
      if (cached != null && cached.ordinal == ordinal) {
        return cached.term;
      }
      BytesRef term = BytesRef.deepCopyOf(values.lookupOrd(ordinal));
      if (term.length <= MAX_CACHED_TERM_BYTES) {
        cachedTerms[ordinal % CACHE_SIZE] = new CachedTerm(ordinal, term);
      }
      return term;
    }
  }
}
