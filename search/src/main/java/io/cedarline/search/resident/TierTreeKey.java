package io.cedarline.search.resident;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;

/**
 * Identifies the trees of one class of a term's {@link FrequencyTiers}. Searches never reach most
 * tiers, so each has a tree of its own.
 */
public record TierTreeKey(Term term, int tierClass, List<KdTree.Dimension> dimensions)
    implements OptionalKey<KdTree> {
  /** The tiers of a term with fewer documents in a segment prune enough without a tree. */
  private static final int MIN_POSTING_COUNT = 1 << 14;

  private static final int MIN_TIER_SIZE = 1024;

  /** A large tier holds roughly one in this many of a term's documents. */
  private static final int TERM_TO_TIER_RATIO = 8;

  /** Returns whether a tier of a term with {@code postingCount} documents in a segment has one. */
  public static boolean hasTree(int postingCount, int tierSize) {
    return postingCount >= MIN_POSTING_COUNT && tierSize >= MIN_TIER_SIZE;
  }

  /** Returns the trees, or none if they do not fit. The arguments are those of {@link #term}. */
  public PerSegment<KdTree> getTrees(
      ResidentView view, PerSegment<Postings> postings, PerSegment<FrequencyTiers> tiers)
      throws IOException {
    return view.getOptionalValues(
        this,
        postings,
        (segment, set) -> {
          if (set.getCount() < MIN_POSTING_COUNT) {
            return null;
          }
          FrequencyTiers segmentTiers = tiers.get(segment);
          if (segmentTiers == null) {
            throw new NotResidentException("the tiers of the term do not fit");
          }
          int[] documents = segmentTiers.copyDocuments(tierClass);
          return hasTree(set.getCount(), documents.length)
              ? KdTree.build(view, segment, documents, dimensions)
              : null;
        });
  }

  @Override
  public void preload(ResidentView view) throws IOException {
    PerSegment<Postings> postings = view.getPostings(new SetKey.TermPostings(term));
    getTrees(view, postings, view.getFrequencyTiers(term, postings));
  }

  /** A tree costs several scans of its tier. */
  @Override
  public int getMinReuseCount() {
    return 2;
  }

  @Override
  public long estimateValueBytes(int documentCount) {
    return KdTree.estimateBytes(documentCount / TERM_TO_TIER_RATIO, dimensions.size());
  }

  @Override
  public long estimateBytes() {
    return term.ramBytesUsed();
  }
}
