package io.cedarline.search.aggregation;

import io.cedarline.search.aggregation.Partial.Statistics;
import java.util.Arrays;

/**
 * The count, compensated sum, minimum and maximum of each owner's numbers, adjacent in one array.
 * The collecting thread owns an instance.
 */
final class StatisticsTable {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SUM_ERROR = 2;
  private static final int MINIMUM = 3;
  private static final int MAXIMUM = 5;

  /** From an extreme to the number of its occurrences, which tells if a subtraction removed it. */
  private static final int OCCURRENCES = 1;

  private static final int CELLS_PER_OWNER = 7;

  private final CollectionContext context;
  private double[] cells = new double[0];
  private int ownerCount;
  private boolean hasSubtracted;

  StatisticsTable(CollectionContext context) {
    this.context = context;
  }

  void addNumber(int owner, double number) {
    ensureOwner(owner);
    addToCells(cells, owner * CELLS_PER_OWNER, number);
  }

  void addRun(ValueRun run) {
    if (run.soleOwner != Rows.MIXED_OWNERS) {
      addNumbers(run.soleOwner, run.numbers, run.count);
      return;
    }
    int[] owners = run.owners;
    double[] numbers = run.numbers;
    int maxOwner = 0;
    for (int i = 0; i < run.count; i++) {
      maxOwner = Math.max(maxOwner, owners[i]);
    }
    ensureOwner(maxOwner);
    for (int i = 0; i < run.count; i++) {
      addToCells(cells, owners[i] * CELLS_PER_OWNER, numbers[i]);
    }
  }

  /** As {@link #addNumber} for each, with the sum in registers. */
  private void addNumbers(int owner, double[] numbers, int count) {
    ensureOwner(owner);
    int offset = owner * CELLS_PER_OWNER;
    double sum = cells[offset + SUM];
    double error = cells[offset + SUM_ERROR];
    for (int i = 0; i < count; i++) {
      addExtremes(cells, offset, numbers[i]);
      error += computeRoundingError(sum, numbers[i]);
      sum += numbers[i];
    }
    cells[offset + COUNT] += count;
    cells[offset + SUM] = sum;
    cells[offset + SUM_ERROR] = error;
  }

  private static void addToCells(double[] cells, int offset, double number) {
    cells[offset + COUNT]++;
    addExtremes(cells, offset, number);
    addToSum(cells, offset, number);
  }

  private static void addExtremes(double[] cells, int offset, double number) {
    if (number <= cells[offset + MINIMUM]) {
      addExtreme(cells, offset + MINIMUM, -1, number, 1);
    }
    if (number >= cells[offset + MAXIMUM]) {
      addExtreme(cells, offset + MAXIMUM, 1, number, 1);
    }
  }

  /** {@code direction} is -1 for a minimum and 1 for a maximum. */
  private static void addExtreme(
      double[] cells, int index, int direction, double number, double occurrenceCount) {
    int order = direction * Double.compare(number, cells[index]);
    if (order >= 0) {
      cells[index] = number;
      cells[index + OCCURRENCES] = occurrenceCount + (order == 0 ? cells[index + OCCURRENCES] : 0);
    }
  }

  private static void addToSum(double[] cells, int offset, double number) {
    cells[offset + SUM_ERROR] += computeRoundingError(cells[offset + SUM], number);
    cells[offset + SUM] += number;
  }

  /** Knuth's two-sum gives the exact rounding error of an addition without a branch. */
  private static double computeRoundingError(double oldSum, double number) {
    double sum = oldSum + number;
    double addedPart = sum - oldSum;
    return (oldSum - (sum - addedPart)) + (number - addedPart);
  }

  Summary exportSummary() {
    return new Summary.Numbers(Arrays.copyOf(cells, ownerCount * CELLS_PER_OWNER));
  }

  /** As {@link Summarizer.Merger#mergeSummary}. */
  void mergeSummary(Summary summary, int[] owners, int sign) {
    double[] source = ((Summary.Numbers) summary).cells();
    for (int i = 0; i < source.length / CELLS_PER_OWNER; i++) {
      int from = i * CELLS_PER_OWNER;
      if (source[from + COUNT] > 0) {
        ensureOwner(owners[i]);
        int to = owners[i] * CELLS_PER_OWNER;
        cells[to + COUNT] += sign * source[from + COUNT];
        addToSum(cells, to, sign * source[from + SUM]);
        cells[to + SUM_ERROR] += sign * source[from + SUM_ERROR];
        addExtreme(
            cells,
            to + MINIMUM,
            -1,
            source[from + MINIMUM],
            sign * source[from + MINIMUM + OCCURRENCES]);
        addExtreme(
            cells,
            to + MAXIMUM,
            1,
            source[from + MAXIMUM],
            sign * source[from + MAXIMUM + OCCURRENCES]);
      }
    }
    hasSubtracted |= sign < 0;
  }

  private void ensureOwner(int owner) {
    ownerCount = Math.max(ownerCount, owner + 1);
    int oldLength = cells.length;
    if (owner * CELLS_PER_OWNER < oldLength) {
      return;
    }
    int length = (owner + owner / 2 + 1) * CELLS_PER_OWNER;
    context.reserveBytes((long) Double.BYTES * (length - oldLength));
    cells = Arrays.copyOf(cells, length);
    for (int offset = oldLength; offset < length; offset += CELLS_PER_OWNER) {
      cells[offset + MINIMUM] = Double.POSITIVE_INFINITY;
      cells[offset + MAXIMUM] = Double.NEGATIVE_INFINITY;
    }
  }

  Statistics getStatistics(int owner) {
    ensureOwner(owner);
    int offset = owner * CELLS_PER_OWNER;
    if (cells[offset + COUNT] == 0) {
      return new Statistics(0, 0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
    }
    // A sum that has overflowed cannot be reduced either.
    if (hasSubtracted
        && (cells[offset + MINIMUM + OCCURRENCES] == 0
            || cells[offset + MAXIMUM + OCCURRENCES] == 0
            || !Double.isFinite(cells[offset + SUM]))) {
      throw new StaleSummaryException("its minimum or maximum was deleted, or its sum overflowed");
    }
    double error = cells[offset + SUM_ERROR];
    return new Statistics(
        (long) cells[offset + COUNT],
        cells[offset + SUM] + (Double.isFinite(error) ? error : 0),
        cells[offset + MINIMUM],
        cells[offset + MAXIMUM]);
  }
}
