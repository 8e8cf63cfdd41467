package io.cedarline.common.sink;

import java.util.List;

/** The batches of one publisher for one feed, in ascending order of their disjoint ranges. */
public record AppendRequest(FeedId feed, List<SinkBatch> batches) {
  public AppendRequest {
    for (int i = 1; i < batches.size(); i++) {
      if (batches.get(i - 1).range().end() > batches.get(i).range().start()) {
        throw new IllegalArgumentException(
            "ranges must be disjoint and ascending, but [%s] follows [%s]"
                .formatted(batches.get(i).range(), batches.get(i - 1).range()));
      }
    }
  }
}
