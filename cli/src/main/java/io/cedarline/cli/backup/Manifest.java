package io.cedarline.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.LevelRange;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code manifest.json}.
 *
 * @param formatVersion the feature level after the last page, which a restoring cluster needs
 * @param startTime every write that was acknowledged before this instant is in the backup
 * @param endTime no write that was sent after this instant is in the backup
 * @param tasks the distinct entries of keyed by-query tasks; null if there is none
 */
@JsonNaming(SnakeCaseStrategy.class)
record Manifest(
    int formatVersion,
    String startTime,
    String endTime,
    List<Index> indices,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode tasks) {
  /** Has no histories and no events. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  static final int FORMAT_VERSION = LevelRange.SUPPORTED.newest();

  static Manifest parse(ObjectNode json) throws IOException {
    int version = json.path("format_version").asInt();
    if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "the backup has format version %d, but this build reads versions %d to %d"
              .formatted(version, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    List<Index> indices = json.required("indices").valueStream().map(Manifest::parseIndex).toList();
    return new Manifest(
        version,
        json.required("start_time").asText(),
        json.required("end_time").asText(),
        indices,
        json.get("tasks"));
  }

  /**
   * Returns the consumers of {@code index}, except those that moved to a later index during the
   * backup.
   */
  List<JsonNode> listConsumers(Index index) {
    Set<JsonNode> laterNames =
        indices.stream()
            .dropWhile(each -> !each.equals(index))
            .skip(1)
            .flatMap(later -> later.consumers().stream())
            .map(consumer -> consumer.path("name"))
            .collect(Collectors.toSet());
    return index.consumers().stream()
        .filter(consumer -> !laterNames.contains(consumer.path("name")))
        .toList();
  }

  /**
   * Returns -1 if no index has {@code name}. A backup by 0.4.0 has an index twice if an alias of it
   * replaced another index meanwhile, and the copy under the alias has no consumers.
   */
  int findIndexNumber(String name) {
    return IntStream.range(0, indices.size())
        .boxed()
        .filter(number -> indices.get(number).name().equals(name))
        .max(
            Comparator.comparingInt((Integer number) -> indices.get(number).consumers().size())
                .thenComparingInt(
                    number -> indices.get(number).definition().path("aliases").size()))
        .orElse(-1);
  }

  /** Keeps the nodes of {@code json}, because a conversion would lose the spelling of numbers. */
  private static Index parseIndex(JsonNode json) {
    return new Index(
        json.required("name").asText(),
        json.required("uuid").asText(),
        json.path("original_uuid").textValue(),
        json.path("superseded_count").asInt(),
        (ObjectNode) json.required("definition"),
        json.get("mapping_history"),
        json.get("write_histories"),
        json.get("feeds"),
        json.get("loads"),
        json.get("tasks"),
        json.required("consumers").valueStream().toList(),
        json.required("document_count").asLong(),
        json.required("part_count").asInt(),
        json.required("page_count").asLong(),
        json.required("next_sequence").asLong(),
        json.required("key_watermark").asLong());
  }

  /**
   * One index. Its histories are null if it was read at feature level 1.
   *
   * @param originalUuid the first index in its chain of restores; null if no restore has created it
   * @param supersededCount the number of earlier indices of that chain in the cluster; 0 below
   *     feature level 4
   * @param definition its settings, mappings and aliases, as in the request that creates an index
   * @param mappingHistory the replaced definitions under which its documents are indexed
   * @param writeHistories by alias, the former write indices that may hold the outcome of a retry
   * @param feeds by consumer UUID, the part with its undelivered events, and what its status omits
   * @param loads the records of loaded files before the first page; null below feature level 3
   * @param tasks the positions in {@link Manifest#tasks} of its tasks after the last page; null
   *     below feature level 4
   * @param consumers those after the backup's last page, each with its status
   * @param nextSequence above every sequence number in the backup
   * @param keyWatermark the outcome of an idempotency key dated below this may be missing
   */
  @JsonNaming(SnakeCaseStrategy.class)
  record Index(
      String name,
      String uuid,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String originalUuid,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int supersededCount,
      ObjectNode definition,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode mappingHistory,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode writeHistories,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode feeds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode loads,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode tasks,
      List<JsonNode> consumers,
      long documentCount,
      int partCount,
      long pageCount,
      long nextSequence,
      long keyWatermark) {
    Index withConsumers(List<JsonNode> newConsumers, JsonNode newFeeds) {
      return new Index(
          name,
          uuid,
          originalUuid,
          supersededCount,
          definition,
          mappingHistory,
          writeHistories,
          newFeeds,
          loads,
          tasks,
          newConsumers,
          documentCount,
          partCount,
          pageCount,
          nextSequence,
          keyWatermark);
    }

    Index withTasks(@Nullable JsonNode newTasks) {
      return new Index(
          name,
          uuid,
          originalUuid,
          supersededCount,
          definition,
          mappingHistory,
          writeHistories,
          feeds,
          loads,
          newTasks,
          consumers,
          documentCount,
          partCount,
          pageCount,
          nextSequence,
          keyWatermark);
    }

    boolean hasHistories() {
      return mappingHistory != null;
    }

    List<JsonNode> listPeriods() {
      return mappingHistory == null ? List.of() : mappingHistory.valueStream().toList();
    }

    /** Returns a missing node if the backup does not record the backlog of {@code consumer}. */
    JsonNode findFeed(JsonNode consumer) {
      return feeds == null ? Json.MAPPER.missingNode() : feeds.path(consumer.path("uuid").asText());
    }

    long countEvents(JsonNode consumer) {
      return findFeed(consumer).path("event_count").asLong();
    }
  }
}
