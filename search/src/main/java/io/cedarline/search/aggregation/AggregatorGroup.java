package io.cedarline.search.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The aggregators of sibling aggregations. */
record AggregatorGroup(List<Aggregator> members) {
  Aggregator.Leaf openLeaf(LeafReaderContext leaf) throws IOException {
    Aggregator.Leaf[] collectors = new Aggregator.Leaf[members.size()];
    for (int i = 0; i < collectors.length; i++) {
      collectors[i] = members.get(i).openLeaf(leaf);
    }
    return Aggregator.Leaf.withBatches(
        (doc, owner) -> {
          for (Aggregator.Leaf collector : collectors) {
            collector.collect(doc, owner);
          }
        },
        rows -> {
          for (Aggregator.Leaf collector : collectors) {
            collector.collectBatch(rows);
          }
        });
  }

  @Nullable Summarizer findSummarizer() throws IOException {
    List<Summarizer> parts = new ArrayList<>();
    for (Aggregator member : members) {
      Summarizer part = member.findSummarizer();
      if (part == null) {
        return null;
      }
      parts.add(part);
    }
    return Summarizer.combine(parts);
  }

  List<Partial> buildPartials(int owner) {
    return members.stream().map(member -> member.buildPartial(owner)).toList();
  }
}
