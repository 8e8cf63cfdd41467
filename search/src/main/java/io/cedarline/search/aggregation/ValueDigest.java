package io.cedarline.search.aggregation;

import com.tdunning.math.stats.MergingDigest;
import com.tdunning.math.stats.TDigest;
import io.cedarline.search.aggregation.Partial.Centroid;
import io.cedarline.search.aggregation.Partial.Centroids;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The values of one bucket, for percentiles. A t-digest allocates tens of kilobytes at once, so the
 * values of a small bucket are kept as they are. One thread owns an instance.
 */
final class ValueDigest {
  /**
   * Merging the digests of nodes loses precision: at the requested compression, a median was off by
   * 1% of the ranks.
   */
  private static final int PRECISION_FACTOR = 2;

  private static final int MAX_EXACT_VALUE_COUNT = 1024;
  private static final int DIGEST_BYTES_PER_COMPRESSION = 300;
  private static final int BYTES_PER_REPORTED_CENTROID = 48;

  private final double compression;
  private final CollectionContext context;
  private double[] values = new double[0];
  private int valueCount;
  private @Nullable TDigest digest;

  ValueDigest(double compression, CollectionContext context) {
    this.compression = PRECISION_FACTOR * compression;
    this.context = context;
  }

  static TDigest merge(List<Partial> partials, double compression) {
    TDigest merged = new MergingDigest(PRECISION_FACTOR * compression);
    for (Centroids part : Partial.castAll(partials, Centroids.class)) {
      part.centroids().forEach(centroid -> merged.add(centroid.mean(), centroid.count()));
    }
    return merged;
  }

  void add(double value) {
    if (digest == null && valueCount == MAX_EXACT_VALUE_COUNT) {
      context.reserveBytes((long) (DIGEST_BYTES_PER_COMPRESSION * compression));
      digest = new MergingDigest(compression);
      Arrays.stream(values, 0, valueCount).forEach(digest::add);
    }
    if (digest != null) {
      digest.add(value);
      return;
    }
    context.reserveBytes(Double.BYTES);
    values = ArrayUtil.grow(values, valueCount + 1);
    values[valueCount++] = value;
  }

  Centroids toPartial() {
    context.reserveBytes(
        (long) BYTES_PER_REPORTED_CENTROID
            * (digest == null ? valueCount : digest.centroidCount()));
    return new Centroids(
        digest == null
            ? Arrays.stream(values, 0, valueCount)
                .mapToObj(value -> new Centroid(value, 1))
                .toList()
            : digest.centroids().stream()
                .map(each -> new Centroid(each.mean(), each.count()))
                .toList());
  }
}
