package io.cedarline.search.batch;

import io.cedarline.search.resident.FieldStatistics;
import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.TextColumn;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.util.SmallFloat;

/** BM25 with Lucene's default parameters, for one field in one search. */
final class ScoredField {
  private static final float K1 = 1.2f;
  private static final float B = 0.75f;
  private static final int NORM_COUNT = TextColumn.MAX_NORM + 1;

  private final String name;
  private final long documentCount;
  private final PerSegment<TextColumn> columns;
  private final float[] inverseNorms = new float[NORM_COUNT];

  ScoredField(String name, ResidentView view) throws IOException {
    this.name = name;
    FieldStatistics statistics = view.getStatistics(name);
    documentCount = statistics.documentCount();
    columns = view.getText(name);
    float averageLength = (float) (statistics.tokenCount() / (double) documentCount);
    for (int norm = 0; norm < NORM_COUNT; norm++) {
      float length = SmallFloat.byte4ToInt((byte) norm);
      inverseNorms[norm] = 1f / (K1 * ((1 - B) + B * length / averageLength));
    }
  }

  String getName() {
    return name;
  }

  TextColumn getColumn(Segment segment) {
    return Objects.requireNonNull(columns.get(segment));
  }

  float computeIdf(long documentFrequency) {
    double odds = (documentCount - documentFrequency + 0.5) / (documentFrequency + 0.5);
    return (float) Math.log(1 + odds);
  }

  float computeScore(float weight, float frequency, int norm) {
    return weight - weight / (1f + frequency * inverseNorms[norm]);
  }
}
