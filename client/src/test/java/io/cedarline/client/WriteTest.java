package io.cedarline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ClientJson;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest {
  @ParameterizedTest
  @ValueSource(strings = {"{}\n{\"delete\":{\"_id\":\"L2\"}}", "{\"title\":\"a\nb\"}", " "})
  void refusesASourceThatWouldChangeTheLinesOfABulk(String source) {
    assertThatIllegalArgumentException().isThrownBy(() -> Write.index("listings", "L1", source));
  }

  @Test
  void refusesFieldsThatWouldAddOptionsToAnUpdate() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Write.update("listings", "L1", "{},\"doc_as_upsert\":true"));
  }

  @Test
  void derivesTheSameDatedKeyFromTheSameArguments() {
    Instant createdAt = Instant.ofEpochMilli(0x017f22e279b0L);
    String key = IdempotencyKeys.deriveKey(createdAt, "edit-1");
    assertThat(key)
        .startsWith("017f22e2-79b0-7")
        .isEqualTo(IdempotencyKeys.deriveKey(createdAt, "edit-1"))
        .isNotEqualTo(IdempotencyKeys.deriveKey(createdAt, "edit-2"));
    assertThat(UUID.fromString(key).variant()).isEqualTo(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> IdempotencyKeys.deriveKey(Instant.ofEpochMilli(-1), "edit-1"));
  }

  @Test
  void givesEachWriteItsOwnDatedKey() {
    String key = Write.delete("listings", "L1").getKey();
    assertThat(UUID.fromString(key).version()).isEqualTo(7);
    assertThat(key).isNotEqualTo(Write.delete("listings", "L1").getKey());
  }

  @Test
  void aNullKeyLeavesAGeneratedOne() {
    Write write = Write.delete("listings", "L1");
    assertThat(write.withKey(null).getKey()).isEqualTo(write.getKey());
    ObjectNode metadata = ClientJson.MAPPER.createObjectNode().putNull("idempotency_key");
    String key = Write.ofBulkItem("create", metadata, "{}").getKey();
    assertThat(UUID.fromString(key).version()).isEqualTo(7);
  }

  @Test
  void refusesUnpairedSurrogates() {
    String whole = "lamp💡";
    String truncated = whole.substring(0, 5);
    Write write = Write.index("listings", whole, "{\"title\":\"" + whole + "\"}");
    assertThatIllegalArgumentException().isThrownBy(() -> write.withKey(truncated));
    assertThatIllegalArgumentException().isThrownBy(() -> Write.delete("listings", truncated));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Write.create("listings", "{\"title\":\"" + truncated + "\"}"));
  }
}
