package io.cedarline.server.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.json.Json;
import java.util.UUID;
import org.junit.jupiter.api.Test;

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
}
