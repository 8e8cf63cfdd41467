package io.cedarline.search.aggregation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One lazily created object for each owning bucket. The collecting thread owns an instance. */
final class OwnerStates<T> {
  private final List<@Nullable T> states = new ArrayList<>();
  private final CollectionContext context;
  private final int bytesPerState;
  private final Supplier<T> factory;

  OwnerStates(CollectionContext context, int bytesPerState, Supplier<T> factory) {
    this.context = context;
    this.bytesPerState = bytesPerState;
    this.factory = factory;
  }

  @Nullable T find(int owner) {
    return owner < states.size() ? states.get(owner) : null;
  }

  T getOrCreate(int owner) {
    T state = find(owner);
    if (state != null) {
      return state;
    }
    context.reserveBytes(
        bytesPerState + (long) Long.BYTES * Math.max(0, owner + 1 - states.size()));
    while (states.size() <= owner) {
      states.add(null);
    }
    state = factory.get();
    states.set(owner, state);
    return state;
  }
}
