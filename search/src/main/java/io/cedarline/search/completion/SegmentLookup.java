package io.cedarline.search.completion;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.suggest.document.TopSuggestDocsCollector;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best completions of one pattern in one segment. Lucene's search of the FST has a
 * bounded queue, and silently loses matches behind many deleted or duplicate entries. This counts
 * its steps, and reads the postings instead before that can happen. One thread owns an instance.
 */
final class SegmentLookup extends TopSuggestDocsCollector {
  /** The largest queue of Lucene. A path that it drops has this many better paths before it. */
  private static final int QUEUE_SIZE = 5000;

  private final LeafReaderContext leaf;
  private final CompletionPattern pattern;
  private final CompletionCollector best;
  private final @Nullable Bits liveDocuments;
  private int resultCount;

  SegmentLookup(LeafReaderContext leaf, CompletionPattern pattern, CompletionCollector best) {
    super(1, false);
    this.leaf = leaf;
    this.pattern = pattern;
    this.best = best;
    liveDocuments = leaf.reader().getLiveDocs();
  }

  void findCompletions(String luceneName, boolean usesFst) throws IOException {
    BulkScorer scorer = pattern.bulkScorer(leaf);
    if (scorer == null) {
      return;
    }
    if (!usesFst) {
      scanPostings(leaf.reader().terms(luceneName));
      return;
    }
    try {
      scorer.score(this, null, 0, DocIdSetIterator.NO_MORE_DOCS);
    } catch (CollectionTerminatedException _) {
      // No further result is competitive, or the queue may have overflowed.
    }
    if (resultCount >= QUEUE_SIZE) {
      scanPostings(leaf.reader().terms(luceneName));
    }
  }

  /** Lucene multiplies it by the number of start paths, which {@link CompletionSearch} bounds. */
  @Override
  public int getCountToCollect() {
    return QUEUE_SIZE;
  }

  /** Lucene calls it in the order of descending scores. */
  @Override
  public void collect(int document, CharSequence text, CharSequence context, float score) {
    if (++resultCount >= QUEUE_SIZE || !best.isCompetitive(score)) {
      throw new CollectionTerminatedException();
    }
    if (isLive(document)) {
      best.addCompletion(
          new Completion(leaf.docBase + document, text.toString(), score, context.toString()));
    }
  }

  private boolean isLive(int document) {
    return liveDocuments == null || liveDocuments.get(document);
  }

  private void scanPostings(Terms allTerms) throws IOException {
    Automaton accepted =
        CompletionPattern.concatenateAutomata(pattern.getAutomaton(), Automata.makeAnyBinary());
    TermsEnum terms = new CompiledAutomaton(accepted, false, true, true).getTermsEnum(allTerms);
    PostingsEnum postings = null;
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      pattern.selectTerm(term);
      postings = terms.postings(postings, PostingsEnum.PAYLOADS);
      while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        for (int i = isLive(postings.docID()) ? postings.freq() : 0; i > 0; i--) {
          postings.nextPosition();
          addPayload(postings.docID(), postings.getPayload());
        }
      }
    }
  }

  /** The payload of a {@code SuggestField} has the input, and its weight plus one. */
  private void addPayload(int document, BytesRef payload) {
    ByteArrayDataInput input =
        new ByteArrayDataInput(payload.bytes, payload.offset, payload.length);
    int length = input.readVInt();
    BytesRef text = new BytesRef(payload.bytes, input.getPosition(), length);
    input.skipBytes(length);
    float score = pattern.computeScore(input.readVInt() - 1);
    if (best.isCompetitive(score)) {
      best.addCompletion(
          new Completion(leaf.docBase + document, text.utf8ToString(), score, pattern.context()));
    }
  }
}
