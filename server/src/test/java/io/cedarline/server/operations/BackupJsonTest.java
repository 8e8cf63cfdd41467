package io.cedarline.server.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.backup.RestoreReferences;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.common.json.Json;
import io.cedarline.metadata.index.WriteHistoryAger.DateUpgrade;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.IndexMetadata.LegacyIds;
import io.cedarline.metadata.state.WriteHistory;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupJsonTest {
  @Test
  void rendersUnpairedSurrogatesAsTheShardsHoldThem() {
    String json = "{\"pattern\":\"[\ud800-\udfff]\ud83d\ude00\"}";
    IndexDefinition definition = new IndexDefinition("items", new UUID(0, 1), 1, 1, json, json);
    Codec<IndexDefinition> codec = new Codec<>(IndexDefinition::write, IndexDefinition::read);
    IndexDefinition logged = codec.decode(codec.encode(definition));

    assertThat(Json.toBytes(BackupJson.renderDefinition(definition)))
        .asString(UTF_8)
        .isEqualTo(
            "{\"settings\":%s,\"mappings\":%s}", logged.settingsJson(), logged.mappingsJson());
  }

  @Test
  void consumerWithoutARequestedNameIsRestoredWithoutOne() throws Exception {
    JsonNode body = Json.MAPPER.readTree("{\"consumers\":[{\"name\":\"audit\"}]}");

    assertThat(
            BackupJson.parseReferences(new UUID(1, 1), body).consumers().getFirst().requestedName())
        .isNull();
  }

  @Test
  void restoreKeepsTheKeyTimeFloorOfAnUpgradeFromTheFirstLevel() {
    IndexMetadata index =
        IndexMetadata.create(new IndexDefinition("items", new UUID(0, 1), 1, 1, "{}", "{}"), 0);
    ClusterState migrated =
        ClusterState.EMPTY.toBuilder().putIndex(index.withLegacyIds(LegacyIds.MIGRATED)).build();
    long upgradeMillis = 1_000;
    long backupMillis = 2_000;
    ClusterState dated = new DateUpgrade().apply(migrated, upgradeMillis);
    ClusterState withoutLegacyIds = dated.toBuilder().putIndex(index).build();

    assertThat(computeRestoredFloor(dated, backupMillis)).isEqualTo(upgradeMillis);
    assertThat(computeRestoredFloor(migrated, backupMillis)).isEqualTo(backupMillis);
    assertThat(computeRestoredFloor(withoutLegacyIds, backupMillis)).isZero();
  }

  private static long computeRestoredFloor(ClusterState source, long backupMillis) {
    IndexMetadata index = source.indices().firstEntry().getValue();
    JsonNode histories = BackupJson.renderWriteHistories(source, index, backupMillis);
    RestoreReferences references =
        BackupJson.parseReferences(
            index.uuid(), Json.MAPPER.createObjectNode().set("write_histories", histories));
    ClusterState target =
        ClusterState.EMPTY.toBuilder().putIndex(index.withRestore(true, null)).build();
    return references
        .apply(target, backupMillis + 1)
        .getWriteHistory(WriteHistory.UPGRADE_NAME)
        .keyTimeFloor();
  }

  @ParameterizedTest
  @CsvSource({
    "listed, 90d, , listed, 90",
    "listed, 7d, , listed, 30",
    "sold, 30d, , , 30",
    "'', 30d, , , 30",
    "listed, 30d, listed, , 30",
    "listed, 30d, sold, listed, 30"
  })
  void backupDuringARolloverExpiresNothingThatEitherGenerationKeeps(
      String pendingField,
      String pendingAge,
      String reformattedField,
      String expectedField,
      int expectedDayCount)
      throws IOException {
    String settings = "{\"index.expiry.after\":\"%s\",\"index.expiry.field\":\"%s\"}";
    String mappings =
        "{\"properties\":{\"listed\":{\"type\":\"date\"},\"sold\":{\"type\":\"date\"}}}";
    String pendingMappings =
        mappings.replace(
            reformattedField + "\":{", reformattedField + "\":{\"format\":\"epoch_second\",");
    IndexDefinition active =
        new IndexDefinition(
            "items", new UUID(0, 1), 1, 1, settings.formatted("30d", "listed"), mappings);
    IndexMetadata index =
        IndexMetadata.create(active, 0)
            .withDefinitions(
                active,
                new IndexDefinition(
                    "items",
                    active.uuid(),
                    2,
                    2,
                    settings.formatted(pendingAge, pendingField),
                    pendingMappings));

    JsonNode description =
        Json.MAPPER.readTree(
            Json.toBytes(
                BackupRoutes.renderIndex(
                    ClusterState.EMPTY.toBuilder().putIndex(index).build(), index)));

    IndexSettings restored = IndexSettings.parse(description.at("/definition/settings"));
    assertThat(restored.getExpiryField().orElse(null)).isEqualTo(expectedField);
    assertThat(restored.getExpiryAfter()).hasDays(expectedDayCount);
    assertThat(description.path("omits_expiry").asBoolean()).isEqualTo(expectedField == null);
  }
}
