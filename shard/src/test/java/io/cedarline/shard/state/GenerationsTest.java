package io.cedarline.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.index.IndexSettings;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GenerationsTest {
  private static IndexSettings getSettings(String settingsJson, String mappingsJson) {
    IndexDefinition definition =
        new IndexDefinition("listings", new UUID(1, 1), 1, 1, settingsJson, mappingsJson);
    return Generations.EMPTY.update(definition, 0).getSettings();
  }

  @Test
  void readsSettingsWithoutBuildingASchemaForTheMappings() {
    String json = "{\"index.number_of_replicas\":\"4\"}";
    IndexSettings settings = getSettings(json, "{}");
    assertThat(settings.getReplicaCount()).isEqualTo(4);
    assertThat(getSettings(json, "{\"properties\":{\"price\":{\"type\":\"long\"}}}"))
        .isSameAs(settings);
  }

  @Test
  void unreadableSettingsGiveTheDefaults() {
    assertThat(getSettings("{\"index.number_of_replicas\":\"many\"}", "{}"))
        .isSameAs(IndexSettings.DEFAULT);
  }
}
