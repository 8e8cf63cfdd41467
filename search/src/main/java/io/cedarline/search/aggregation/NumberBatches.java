package io.cedarline.search.aggregation;

import io.cedarline.search.mapping.NumericFieldType;

/**
 * Passes the numbers of a batch to a consumer, in runs.
 *
 * @param values the encoded number of each document of a segment
 */
record NumberBatches(NumericFieldType field, long[] values, Consumer consumer)
    implements Aggregator.BatchLeaf {
  private static final int RUN_LENGTH = 512;

  /** Aggregates the first {@code count} of {@code numbers} into the bucket {@code owner}. */
  @FunctionalInterface
  interface Consumer {
    void accept(double[] numbers, int count, int owner);
  }

  @Override
  public void collectBatch(int[] documents, int count, int owner) {
    double[] run = new double[Math.min(RUN_LENGTH, count)];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - start);
      for (int i = 0; i < length; i++) {
        run[i] = field.decode(values[documents[start + i]]);
      }
      consumer.accept(run, length, owner);
    }
  }
}
