package io.cedarline.search.resident;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the trees of a set. That of a term's postings has one root for each of its {@link
 * FrequencyTiers}; any other has one root.
 */
public record KdTreeKey(SetKey<?> set, List<KdTree.Dimension> dimensions)
    implements OptionalKey<KdTree> {
  /** The tiers of a term with fewer documents in a segment prune enough without a tree. */
  private static final int MIN_POSTING_COUNT = 1 << 14;

  /** Returns whether a segment in which the set has {@code documentCount} documents has a tree. */
  public boolean hasTree(int documentCount) {
    return !dimensions.isEmpty()
        && documentCount
            >= (set instanceof SetKey.TermPostings ? MIN_POSTING_COUNT : Tiers.MIN_DOCUMENT_COUNT);
  }

  /**
   * Returns the trees of {@code sets}, the data of {@link #set}; none if they do not fit. {@code
   * tiers} are those of a term's postings, and null for any other set.
   */
  public PerSegment<KdTree> getTrees(
      ResidentView view,
      PerSegment<? extends DocumentSet> sets,
      @Nullable PerSegment<FrequencyTiers> tiers)
      throws IOException {
    return view.getOptionalValues(
        this,
        sets,
        (segment, documents) ->
            hasTree(documents.getCount())
                ? buildTree(
                    view, segment, documents, tiers == null ? null : requireTiers(tiers, segment))
                : null);
  }

  private Tiers requireTiers(PerSegment<FrequencyTiers> tiers, Segment segment) {
    Tiers segmentTiers = tiers.get(segment);
    if (segmentTiers == null) {
      throw new NotResidentException("the tiers of " + set + " do not fit");
    }
    return segmentTiers;
  }

  private KdTree buildTree(
      ResidentView view, Segment segment, DocumentSet documents, @Nullable Tiers tiers)
      throws IOException {
    List<NumericColumn> columns = new ArrayList<>();
    for (KdTree.Dimension dimension : dimensions) {
      columns.add(Objects.requireNonNull(view.getNumbers(dimension.field()).get(segment)));
    }
    if (tiers == null) {
      return new KdTree(
          documents.toArray(), new int[] {0, documents.getCount()}, dimensions, columns);
    }
    int[] offsets = new int[tiers.getTierCount() + 1];
    Arrays.setAll(offsets, tiers::getOffset);
    return new KdTree(tiers.getDocuments(), offsets, dimensions, columns);
  }

  @Override
  public void preload(ResidentView view) throws IOException {
    if (set instanceof SetKey.TermPostings term) {
      PerSegment<Postings> postings = view.getPostings(term);
      getTrees(view, postings, view.getFrequencyTiers(term.term(), postings));
      return;
    }
    PerSegment<? extends DocumentSet> sets = set.findSets(view);
    if (sets != null) {
      getTrees(view, sets, null);
    }
  }

  /** The tree of a term costs about as much as ten searches of its tiers. */
  @Override
  public int getMinReuseCount() {
    return set instanceof SetKey.TermPostings ? 3 : 0;
  }

  @Override
  public long estimateValueBytes(int documentCount) {
    return hasTree(documentCount) ? (Integer.BYTES + 1L + dimensions.size()) * documentCount : 0;
  }

  @Override
  public long estimateBytes() {
    return set.estimateBytes();
  }
}
