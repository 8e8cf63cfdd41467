package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the postings that a {@link TermTable} holds, without positions. Each is a variable-length
 * gap, whose lowest bit says whether a frequency follows. One thread owns an instance.
 */
final class InlinePostings extends PostingsEnum implements TermCursor {
  private final ByteArrayDataInput input;
  private final int documentCount;
  private int readCount;
  private int doc = -1;
  private int frequency;

  InlinePostings(ByteArrayDataInput input, int documentCount) {
    this.input = input;
    this.documentCount = documentCount;
  }

  static void write(PostingsEnum postings, DataOutput output) throws IOException {
    for (long previous = -1; postings.nextDoc() != NO_MORE_DOCS; previous = postings.docID()) {
      boolean isRepeated = postings.freq() > 1;
      output.writeVLong(((postings.docID() - previous) << 1) | (isRepeated ? 1 : 0));
      if (isRepeated) {
        output.writeVInt(postings.freq());
      }
    }
  }

  @Override
  public int nextDoc() throws IOException {
    if (readCount == documentCount) {
      doc = NO_MORE_DOCS;
    } else {
      readCount++;
      long code = input.readVLong();
      doc += (int) (code >>> 1);
      frequency = (code & 1) == 0 ? 1 : input.readVInt();
    }
    return doc;
  }

  @Override
  public int getDocumentFrequency() {
    return documentCount;
  }

  @Override
  public PostingsEnum openPostings(int flags) {
    return this;
  }

  @Override
  public DocAndFloatFeatureBuffer getBuffer() {
    return new DocAndFloatFeatureBuffer();
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int freq() {
    return frequency;
  }

  @Override
  public int advance(int target) throws IOException {
    return slowAdvance(target);
  }

  @Override
  public long cost() {
    return documentCount;
  }

  @Override
  public int nextPosition() {
    return -1;
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
