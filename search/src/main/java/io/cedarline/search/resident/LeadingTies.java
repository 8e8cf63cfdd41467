package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The documents of {@code set} that have its lowest key in their segment. */
public record LeadingTies(SetKey<?> set, ValueOrder order)
    implements SetKey<DocumentSet>, OptionalKey<DocumentSet> {
  @Override
  public @Nullable PerSegment<DocumentSet> findSets(ResidentView view) throws IOException {
    PerSegment<? extends DocumentSet> sets = set.findSets(view);
    return sets == null ? null : getSets(view, sets);
  }

  /** Returns the ties among {@code sets}, which belong to {@link #set}; none if they do not fit. */
  public PerSegment<DocumentSet> getSets(ResidentView view, PerSegment<? extends DocumentSet> sets)
      throws IOException {
    return view.getOptionalValues(
        this, sets, (segment, members) -> selectTies(view, segment, members.toArray()));
  }

  private DocumentSet selectTies(ResidentView view, Segment segment, int[] documents)
      throws IOException {
    long[] keys = order.computeKeys(view, segment, documents);
    long minKey = Arrays.stream(keys).min().orElseThrow();
    return new DocumentSet(
        IntStream.range(0, keys.length)
            .filter(i -> keys[i] == minKey)
            .map(i -> documents[i])
            .toArray(),
        segment.maxDoc());
  }

  @Override
  public long estimateBytes() {
    return set.estimateBytes();
  }
}
