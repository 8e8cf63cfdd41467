package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The short ids of one segment, in rows of equal width, so that reading one is a single cache miss.
 * Immutable. See journal/query-phase.md.
 */
public final class IdColumn {
  /** The time that a row saves does not grow with its width, so longer ids stay in Lucene. */
  private static final int MAX_ID_BYTES = 15;

  /** Each row starts with the length of its id, which is 0 if the row lacks the id. */
  private final byte[] rows;

  private final int rowBytes;

  private IdColumn(byte[] rows, int rowBytes) {
    this.rows = rows;
    this.rowBytes = rowBytes;
  }

  static IdColumn load(LeafReader segment, LongConsumer reserver) throws IOException {
    int rowBytes = computeRowBytes(segment);
    reserver.accept((long) rowBytes * segment.maxDoc());
    byte[] rows = new byte[rowBytes * segment.maxDoc()];
    IdReader ids = new IdReader(segment);
    for (int doc = 0; rowBytes > 0 && doc < segment.maxDoc(); doc++) {
      BytesRef id = ids.findId(doc);
      if (id != null && id.length < rowBytes) {
        rows[doc * rowBytes] = (byte) id.length;
        System.arraycopy(id.bytes, id.offset, rows, doc * rowBytes + 1, id.length);
      }
    }
    return new IdColumn(rows, rowBytes);
  }

  /** Returns 0 if most ids are too long, or the rows would not fit one array. */
  private static int computeRowBytes(LeafReader segment) throws IOException {
    int rowBytes = 0;
    int shortIdCount = 0;
    IdReader ids = new IdReader(segment);
    for (int doc = 0; doc < segment.maxDoc(); doc++) {
      BytesRef id = ids.findId(doc);
      if (id != null && id.length <= MAX_ID_BYTES) {
        rowBytes = Math.max(rowBytes, 1 + id.length);
        shortIdCount++;
      }
    }
    boolean fitsArray = (long) rowBytes * segment.maxDoc() <= ArrayUtil.MAX_ARRAY_LENGTH;
    return fitsArray && shortIdCount > segment.maxDoc() / 2 ? rowBytes : 0;
  }

  /** Returns a copy of the id of {@code doc}, or null if only {@link IdReader} can read it. */
  public @Nullable BytesRef findId(int doc) {
    int offset = doc * rowBytes;
    return rowBytes == 0 || rows[offset] == 0
        ? null
        : new BytesRef(Arrays.copyOfRange(rows, offset + 1, offset + 1 + rows[offset]));
  }
}
