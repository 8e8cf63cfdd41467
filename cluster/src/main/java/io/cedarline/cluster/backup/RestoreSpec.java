package io.cedarline.cluster.backup;

import io.cedarline.cluster.index.AliasAction;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.shard.state.RangePeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first request of a restore. Its definitions were accepted and stored once, so the limits of a
 * new request do not apply to them.
 *
 * @param mappingHistory the replaced definitions, oldest first
 * @param nextSequence above every sequence number that the source is known to have used
 * @param keyWatermark the highest key watermark of the backup's pages
 * @param requestId is the same in each attempt of the request, or null
 */
public record RestoreSpec(
    String name,
    Definition definition,
    List<AliasAction> aliases,
    List<Period> mappingHistory,
    long nextSequence,
    long keyWatermark,
    @Nullable String requestId) {

  /** The content of an {@link IndexDefinition}. */
  public record Definition(String settingsJson, String mappingsJson) {}

  /** The content of a {@link RangePeriod}. */
  public record Period(Definition definition, RangePositions endSequences) {}

  /** Returns the latest definition. Its version follows those of {@link #createPeriods}. */
  IndexDefinition createDefinition(UUID indexUuid) {
    return convertDefinition(definition, indexUuid, mappingHistory.size() + 1);
  }

  List<RangePeriod> createPeriods(UUID indexUuid) {
    List<RangePeriod> periods = new ArrayList<>();
    for (Period period : mappingHistory) {
      periods.add(
          new RangePeriod(
              convertDefinition(period.definition, indexUuid, periods.size() + 1),
              period.endSequences));
    }
    return periods;
  }

  /** Throws a 400 unless a shard can open the result. */
  private IndexDefinition convertDefinition(Definition content, UUID indexUuid, int version) {
    IndexDefinition converted =
        new IndexDefinition(
            name,
            indexUuid,
            version,
            1,
            IndexSettings.fromJson(content.settingsJson).toJson(),
            content.mappingsJson);
    return IndexSchema.of(converted).requireUsable().getDefinition();
  }
}
