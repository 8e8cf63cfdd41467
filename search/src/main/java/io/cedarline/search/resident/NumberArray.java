package io.cedarline.search.resident;

/** Longs, each stored as its number of equal steps from the lowest. Immutable. */
public final class NumberArray {
  private final PackedArray stepCounts;
  private final long minimum;
  private final long step;

  NumberArray(PackedArray stepCounts, long minimum, long step) {
    this.stepCounts = stepCounts;
    this.minimum = minimum;
    this.step = step;
  }

  /** Copies the first {@code length} of {@code values}, at their full width. */
  static NumberArray copyOf(long[] values, int length) {
    PackedArray.Builder builder = new PackedArray.Builder(length, -1);
    for (int i = 0; i < length; i++) {
      builder.add(values[i]);
    }
    return new NumberArray(builder.build(), 0, 1);
  }

  PackedArray getStepCounts() {
    return stepCounts;
  }

  NumberArray withStepCounts(PackedArray otherStepCounts) {
    return new NumberArray(otherStepCounts, minimum, step);
  }

  /** Writes the values at the first {@code count} of {@code positions}. */
  public void readValues(int[] positions, int count, long[] output) {
    stepCounts.readElements(positions, 0, count, output);
    for (int i = 0; i < count; i++) {
      output[i] = minimum + step * output[i];
    }
  }

  public long get(int position) {
    return minimum + step * stepCounts.get(position);
  }
}
