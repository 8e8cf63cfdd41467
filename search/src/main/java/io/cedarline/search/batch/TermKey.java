package io.cedarline.search.batch;

import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TermOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A keyword or the id as a sort key. Keys compare only within a segment. */
final class TermKey implements SortKeys.Key {
  private final TermOrder order;
  private final TermOrder.@Nullable Reader[] readers;

  TermKey(TermOrder order, ResidentView view) {
    this.order = order;
    readers = new TermOrder.Reader[view.getSegments().size()];
  }

  @Override
  public TermOrder findOrder() {
    return order;
  }

  @Override
  public void readKeys(Segment segment, int[] documents, float[] scores, int count, long[] keys) {
    try {
      TermOrder.Reader reader = getReader(segment);
      for (int i = 0; i < count; i++) {
        keys[i] = reader.readKey(documents[i]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Nullable BytesRef readTerm(Segment segment, int doc, long key) {
    try {
      return getReader(segment).readTerm(doc, key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Nullable BytesRef readTerm(Segment segment, int doc) {
    try {
      return readTerm(segment, doc, getReader(segment).readKey(doc));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link TermOrder.Reader#findKey}. */
  long findKey(Segment segment, @Nullable BytesRef term) {
    try {
      return getReader(segment).findKey(term);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private TermOrder.Reader getReader(Segment segment) throws IOException {
    TermOrder.Reader reader = readers[segment.index()];
    if (reader == null) {
      reader = order.openReader(segment.reader());
      readers[segment.index()] = reader;
    }
    return reader;
  }
}
