package io.cedarline.search.resident;

import java.io.IOException;
import java.util.List;

/** Identifies the trees of a filter's set. */
public record KdTreeKey(SetKey<?> set, List<KdTree.Dimension> dimensions)
    implements OptionalKey<KdTree> {
  /** Returns the trees of {@code sets}, the data of {@link #set}; none if they do not fit. */
  public PerSegment<KdTree> getTrees(ResidentView view, PerSegment<? extends DocumentSet> sets)
      throws IOException {
    return view.getOptionalValues(
        this,
        sets,
        (segment, documents) ->
            documents.getCount() < Tiers.MIN_DOCUMENT_COUNT
                ? null
                : KdTree.build(view, segment, documents.toArray(), dimensions));
  }

  @Override
  public void preload(ResidentView view) throws IOException {
    PerSegment<? extends DocumentSet> sets = set.findSets(view);
    if (sets != null) {
      getTrees(view, sets);
    }
  }

  @Override
  public long estimateValueBytes(int documentCount) {
    return KdTree.estimateBytes(documentCount, dimensions.size());
  }

  @Override
  public long estimateBytes() {
    return set.estimateBytes();
  }
}
