package io.cedarline.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class SinkCipherTest {
  private static final SinkConfig SINK =
      SinkConfig.parse("https://127.0.0.1:1", "audit").withApiKey("s3cret");

  private final SinkCipher cipher = createCipher((byte) 1);
  private final SinkConfig encrypted = cipher.encryptCredentials(SINK);

  private static SinkCipher createCipher(byte keyByte) {
    byte[] key = new byte[32];
    Arrays.fill(key, keyByte);
    return new SinkCipher(new SecretKeySpec(key, "AES"));
  }

  @Test
  void encryptsReversiblyAndDeterministically() {
    assertThat(encrypted.authorization()).doesNotContain("s3cret");
    assertThat(cipher.encryptCredentials(SINK)).isEqualTo(encrypted);
    assertThat(cipher.decryptCredentials(encrypted)).isEqualTo(SINK);
  }

  @Test
  void needsNoKeyForCredentialsOfEarlierReleases() {
    assertThat(new SinkCipher(null).decryptCredentials(SINK)).isEqualTo(SINK);
  }

  @Test
  void namesAMissingOrDifferentKey() {
    assertThatThrownBy(() -> new SinkCipher(null).encryptCredentials(SINK))
        .hasMessageContainingAll("[sink-credentials.key]", "has none");
    assertThatThrownBy(() -> createCipher((byte) 2).decryptCredentials(encrypted))
        .hasMessageContainingAll("[sink-credentials.key]", "has another key");
  }
}
