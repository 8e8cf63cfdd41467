package io.cedarline.search.resident;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds the terms of one field of one segment faster than Lucene does. Thread-safe. */
abstract sealed class TermLookup permits TermFilter, TermTable {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final AtomicReference<@Nullable LuceneTermCursor> idleCursor = new AtomicReference<>();

  /** Converts postings to a value. The cursor is valid only during the call. */
  @FunctionalInterface
  interface Reader<V> {
    @Nullable V read(TermCursor term) throws IOException;
  }

  static long computeHash(BytesRef term) {
    return HASHER.hashBytesToLong(term.bytes, term.offset, term.length);
  }

  /** Returns null if {@code segment} lacks {@code term}, whose {@link #computeHash} is given. */
  abstract <V> @Nullable V readTerm(LeafReader segment, Term term, long hash, Reader<V> reader)
      throws IOException;

  final <V> @Nullable V readFromLucene(LeafReader segment, Term term, Reader<V> reader)
      throws IOException {

    LuceneTermCursor idle = idleCursor.getAndSet(null);
    LuceneTermCursor cursor =
        idle != null && idle.isOver(segment) ? idle : new LuceneTermCursor(segment, term.field());
    V value = cursor.readTerm(term.bytes(), reader);
    idleCursor.setRelease(cursor);
    return value;
  }

  /** Maps the high half of {@code hash} to an index below {@code length}. */
  static int computeIndex(long hash, int length) {
    return (int) (((hash >>> Integer.SIZE) * length) >>> Integer.SIZE);
  }
}
