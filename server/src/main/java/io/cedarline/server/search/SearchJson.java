package io.cedarline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.MemoryAccount;
import io.cedarline.distributedsearch.SearchResponse;
import io.cedarline.http.ErrorResponses;
import io.cedarline.search.aggregation.Aggregations;
import io.cedarline.search.aggregation.ResponseStyle;
import io.cedarline.search.request.Collapse;
import io.cedarline.search.request.HitDetails;
import io.cedarline.search.request.PointInTimeReference;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.shard.Document;
import io.cedarline.shard.mutation.Precondition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes search responses in the shape of the OpenSearch API. */
final class SearchJson {
  // Each hit repeats these names, so they are encoded once.
  private static final SerializedString INDEX = new SerializedString("_index");
  private static final SerializedString ID = new SerializedString("_id");
  private static final SerializedString SCORE = new SerializedString("_score");
  private static final SerializedString SOURCE = new SerializedString("_source");
  private static final SerializedString SORT = new SerializedString("sort");

  private SearchJson() {}

  /** Writes into an object that the caller has started. */
  static void writeSearchFields(
      JsonGenerator json,
      SearchRequest request,
      SearchResponse response,
      ResponseFormat format,
      MemoryAccount memory)
      throws IOException {
    PointInTimeReference pointInTime = request.pointInTime();
    if (pointInTime != null) {
      json.writeStringField("pit_id", pointInTime.id());
    }
    json.writeNumberField("took", response.tookMillis());
    json.writeBooleanField("timed_out", response.timedOut());
    writeShards(json, response);
    writeHits(json, request, response, format, memory);
    Aggregations aggregations = request.aggregations();
    if (aggregations != null && !response.aggregations().isEmpty()) {
      json.writeObjectField(
          "aggregations",
          aggregations.render(
              response.aggregations(),
              new ResponseStyle(format.typedKeys(), format.totalAsNumber()),
              memory));
    }
  }

  static void writeHits(
      JsonGenerator json,
      SearchRequest request,
      SearchResponse response,
      ResponseFormat format,
      MemoryAccount memory)
      throws IOException {
    json.writeObjectFieldStart("hits");
    writeTotal(json, request.totalHitsLimit(), response.matchCount(), format);
    json.writeFieldName("max_score");
    writeScore(json, response.maxScore());
    json.writeArrayFieldStart("hits");
    for (SearchResponse.FetchedHit hit : response.hits()) {
      json.writeStartObject();
      writeHitFields(json, request, hit, format, memory);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  static void writeCount(JsonGenerator json, SearchResponse response) throws IOException {
    json.writeNumberField("count", response.matchCount());
    if (response.timedOut()) {
      json.writeBooleanField("timed_out", true);
    }
    writeShards(json, response);
  }

  private static void writeShards(JsonGenerator json, SearchResponse response) throws IOException {
    json.writeObjectFieldStart("_shards");
    json.writeNumberField("total", response.shardCount());
    json.writeNumberField("successful", response.shardCount() - response.failures().size());
    json.writeNumberField("skipped", 0);
    json.writeNumberField("failed", response.failures().size());
    if (response.staleness().rangeCount() > 0) {
      json.writeNumberField("stale", response.staleness().rangeCount());
      json.writeNumberField("max_staleness_millis", response.staleness().maxMillis());
    }
    if (!response.failures().isEmpty()) {
      json.writeArrayFieldStart("failures");
      for (SearchResponse.Failure failure : response.failures()) {
        json.writeStartObject();
        // Clients require a shard number. A range has none, and -1 is OpenSearch's "unknown".
        json.writeNumberField("shard", -1);
        json.writeStringField("index", failure.indexName());
        json.writeStringField("hash_range", failure.range().toString());
        json.writeObjectField("reason", ErrorResponses.renderCause(failure.cause()));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private static void writeTotal(JsonGenerator json, int limit, long count, ResponseFormat format)
      throws IOException {
    boolean tracked = limit != SearchRequest.NO_TOTAL_HITS;
    if (format.totalAsNumber()) {
      json.writeNumberField("total", tracked ? count : -1);
    } else if (tracked) {
      boolean exact = limit == SearchRequest.EXACT_TOTAL_HITS || count <= limit;
      json.writeObjectFieldStart("total");
      json.writeNumberField("value", exact ? count : limit);
      json.writeStringField("relation", exact ? "eq" : "gte");
      json.writeEndObject();
    }
  }

  static void writeHitFields(
      JsonGenerator json,
      SearchRequest request,
      SearchResponse.FetchedHit fetched,
      ResponseFormat format,
      MemoryAccount memory)
      throws IOException {
    Document document = fetched.document();
    json.writeFieldName(INDEX);
    json.writeString(fetched.indexName());
    HitDetails details = request.details();
    if (details == null || !details.fields().omitsId()) {
      json.writeFieldName(ID);
      json.writeString(fetched.hit().id());
    }
    if (document != null && request.includeVersion()) {
      json.writeNumberField("_version", document.version());
    }
    if (document != null && request.includeSequence()) {
      json.writeNumberField("_seq_no", document.sequence());
      json.writeNumberField("_primary_term", Precondition.PRIMARY_TERM);
    }
    json.writeFieldName(SCORE);
    writeScore(json, fetched.hit().score());
    ObjectNode collapseFields =
        createCollapseFields(request.collapse(), fetched.hit().collapseKey());
    if (document != null && details != null) {
      HitDetailsJson.writeFields(json, document.source(), collapseFields, format, memory);
    } else {
      if (document != null && request.source().enabled()) {
        json.writeFieldName(SOURCE);
        RawJson.writeValue(json, document.source());
      }
      if (collapseFields != null) {
        json.writeObjectField("fields", collapseFields);
      }
    }
    if (!request.isSortedByRelevance()) {
      writeSortValues(json, fetched.hit().sortValues());
    }
  }

  private static @Nullable ObjectNode createCollapseFields(
      @Nullable Collapse collapse, @Nullable JsonNode key) {
    if (collapse == null || key == null || key.isNull()) {
      return null;
    }
    ObjectNode fields = Json.MAPPER.createObjectNode();
    fields.putArray(collapse.field()).add(key);
    return fields;
  }

  private static void writeSortValues(JsonGenerator json, List<JsonNode> values)
      throws IOException {
    json.writeFieldName(SORT);
    json.writeStartArray();
    for (JsonNode value : values) {
      if (value.isLong()) {
        json.writeNumber(value.longValue());
      } else {
        json.writeTree(value);
      }
    }
    json.writeEndArray();
  }

  private static void writeScore(JsonGenerator json, float score) throws IOException {
    if (Float.isNaN(score)) {
      json.writeNull();
    } else {
      json.writeNumber(score);
    }
  }
}
