package io.cedarline.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.security.GeneralSecurityException;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the credentials of sinks for the cluster state. AES key wrap (RFC 5649) is authenticated
 * and deterministic, so a repeated request for a consumer equals the stored one. Thread-safe.
 *
 * @param key from {@code sink-credentials.key}, or null if this node has none
 */
public record SinkCipher(@Nullable SecretKey key) {
  private static final String SCHEME = "Encrypted ";

  public static boolean hasPlainCredentials(SinkConfig sink) {
    return sink.authorization() != null && !sink.authorization().startsWith(SCHEME);
  }

  public SinkConfig encryptCredentials(SinkConfig sink) {
    if (sink.authorization() == null) {
      return sink;
    }
    byte[] encrypted = applyCipher(Cipher.ENCRYPT_MODE, sink.authorization().getBytes(UTF_8));
    return new SinkConfig(
        sink.url(), sink.topic(), SCHEME + Base64.getEncoder().encodeToString(encrypted));
  }

  public SinkConfig decryptCredentials(SinkConfig sink) {
    if (sink.authorization() == null || !sink.authorization().startsWith(SCHEME)) {
      return sink;
    }
    byte[] encrypted = Base64.getDecoder().decode(sink.authorization().substring(SCHEME.length()));
    return new SinkConfig(
        sink.url(), sink.topic(), new String(applyCipher(Cipher.DECRYPT_MODE, encrypted), UTF_8));
  }

  private byte[] applyCipher(int mode, byte[] input) {
    if (key == null) {
      throw createKeyError("none");
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/KWP/NoPadding");
      cipher.init(mode, key);
      return cipher.doFinal(input);
    } catch (GeneralSecurityException _) {
      throw createKeyError("another key");
    }
  }

  private static CedarlineException createKeyError(String found) {
    return new CedarlineException(
        new ErrorType(409, "sink_credentials_key_exception"),
        "a sink's credentials need the same [sink-credentials.key] in the security directory of"
            + " every node, but this node has %s; [cedarline certificates] writes that file"
                .formatted(found));
  }
}
