package io.cedarline.search.resident;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Identifies the documents that are in each of the sets of {@code operands}. */
public record IntersectionKey(Set<SetKey<?>> operands) implements SetKey<DocumentSet> {
  @Override
  public @Nullable PerSegment<DocumentSet> findSets(ResidentView view) throws IOException {
    List<PerSegment<? extends DocumentSet>> operandSets = new ArrayList<>();
    for (SetKey<?> operand : operands) {
      PerSegment<? extends DocumentSet> sets = operand.findSets(view);
      if (sets == null) {
        return null;
      }
      operandSets.add(sets);
    }
    return view.getValues(this, segment -> intersectSets(operandSets, segment));
  }

  private static @Nullable DocumentSet intersectSets(
      List<PerSegment<? extends DocumentSet>> operandSets, Segment segment) throws IOException {
    int maxDoc = segment.maxDoc();
    FixedBitSet intersection = new FixedBitSet(maxDoc);
    intersection.set(0, maxDoc);
    for (PerSegment<? extends DocumentSet> sets : operandSets) {
      DocumentSet set = sets.get(segment);
      if (set == null) {
        return null;
      }
      intersection.and(set.toBits(maxDoc));
    }
    return DocumentSet.collect(new BitSetIterator(intersection, maxDoc), maxDoc);
  }

  @Override
  public long estimateBytes() {
    return operands.stream().mapToLong(SetKey::estimateBytes).sum();
  }
}
