package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * The content of {@code manifest.json}.
 *
 * @param startTime every write that was acknowledged before this instant is in the backup
 * @param endTime no write that was sent after this instant is in the backup
 */
@JsonNaming(SnakeCaseStrategy.class)
record Manifest(int formatVersion, String startTime, String endTime, List<Index> indices) {
  static final int FORMAT_VERSION = 1;

  /**
   * One index.
   *
   * @param definition its settings, mappings and aliases, as in the request that creates an index
   * @param consumers the status of each consumer at the end of the index's backup
   * @param nextSequence above every sequence number in the backup
   * @param keyWatermark the outcome of an idempotency key dated below this may be missing
   */
  @JsonNaming(SnakeCaseStrategy.class)
  record Index(
      String name,
      String uuid,
      ObjectNode definition,
      List<JsonNode> consumers,
      long documentCount,
      int partCount,
      long pageCount,
      long nextSequence,
      long keyWatermark) {}
}
