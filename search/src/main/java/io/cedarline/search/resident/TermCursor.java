package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;

/** The postings of one term in one segment. One thread at a time owns an instance. */
interface TermCursor {
  int getDocumentFrequency() throws IOException;

  /** Returns the postings. It may be called once for each term. */
  PostingsEnum openPostings(int flags) throws IOException;

  DocAndFloatFeatureBuffer getBuffer();
}
