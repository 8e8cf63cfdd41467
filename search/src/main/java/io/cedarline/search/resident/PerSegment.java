package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** One optional value for each segment of a {@link ResidentView}. */
public final class PerSegment<V> {
  private final @Nullable Object[] values;

  PerSegment(@Nullable Object[] values) {
    this.values = values;
  }

  // Only ResidentView creates an instance, from the values of a key or column of type V.
  @SuppressWarnings("unchecked")
  public @Nullable V get(Segment segment) {
    return (V) values[segment.index()];
  }
}
