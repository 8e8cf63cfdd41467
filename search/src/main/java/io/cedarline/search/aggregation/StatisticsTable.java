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
  private static final int MAXIMUM = 4;
  private static final int CELLS_PER_OWNER = 5;

  private final CollectionContext context;
  private double[] cells = new double[0];

  StatisticsTable(CollectionContext context) {
    this.context = context;
  }

  void addNumber(int owner, double number) {
    ensureOwner(owner);
    addToCells(cells, owner * CELLS_PER_OWNER, number);
  }

  void addRun(ValueRun run) {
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

  private static void addToCells(double[] cells, int offset, double number) {
    cells[offset + COUNT]++;
    if (number >= cells[offset + MAXIMUM]
        || number <= cells[offset + MINIMUM]
        || Double.isNaN(number)) {
      cells[offset + MINIMUM] = Math.min(cells[offset + MINIMUM], number);
      cells[offset + MAXIMUM] = Math.max(cells[offset + MAXIMUM], number);
    }
    // Knuth's two-sum gives the exact rounding error without a branch.
    double oldSum = cells[offset + SUM];
    double sum = oldSum + number;
    double addedPart = sum - oldSum;
    cells[offset + SUM] = sum;
    cells[offset + SUM_ERROR] += (oldSum - (sum - addedPart)) + (number - addedPart);
  }

  private void ensureOwner(int owner) {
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
    double error = cells[offset + SUM_ERROR];
    return new Statistics(
        (long) cells[offset + COUNT],
        cells[offset + SUM] + (Double.isFinite(error) ? error : 0),
        cells[offset + MINIMUM],
        cells[offset + MAXIMUM]);
  }
}
