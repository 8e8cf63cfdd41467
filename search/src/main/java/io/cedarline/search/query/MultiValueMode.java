package io.cedarline.search.query;

import java.util.Arrays;

/** Reduces the values of a multi-valued field to the one that sorts or scores the document. */
public enum MultiValueMode {
  MIN,
  MAX,
  SUM,
  AVG,
  MEDIAN;

  /** Reduces the first {@code count} (at least one) of {@code values}, which it may reorder. */
  public double reduce(double[] values, int count) {
    if (count == 1) {
      return values[0];
    }
    Arrays.sort(values, 0, count);
    return switch (this) {
      case MIN -> values[0];
      case MAX -> values[count - 1];
      case SUM -> computeSum(values, count);
      case AVG -> computeSum(values, count) / count;
      case MEDIAN -> (values[(count - 1) / 2] + values[count / 2]) / 2;
    };
  }

  private static double computeSum(double[] values, int count) {
    double sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
    }
    return sum;
  }
}
