package io.cedarline.search.resident;

import io.cedarline.common.runtime.Cancellation;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Identifies the documents that have a term that starts with {@code prefix}. */
public record PrefixDocuments(Term prefix) implements SetKey<DocumentSet> {
  @Override
  public PerSegment<DocumentSet> findSets(ResidentView view) throws IOException {
    return view.getValues(this, this::loadDocuments);
  }

  private @Nullable DocumentSet loadDocuments(Segment segment) throws IOException {
    Cancellation.throwIfCancelled();
    TermsEnum iterator = Terms.getTerms(segment.reader(), prefix.field()).iterator();
    if (iterator.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END) {
      return null;
    }
    SetBuilder documents = new SetBuilder(segment.maxDoc());
    PostingsEnum postings = null;
    for (BytesRef term = iterator.term();
        term != null && StringHelper.startsWith(term, prefix.bytes());
        term = iterator.next()) {
      postings = iterator.postings(postings, PostingsEnum.NONE);
      documents.addIterator(postings);
    }
    return documents.build();
  }

  @Override
  public long estimateBytes() {
    return prefix.ramBytesUsed();
  }
}
