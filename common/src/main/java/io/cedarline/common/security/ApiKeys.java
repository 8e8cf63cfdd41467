package io.cedarline.common.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.codec.Digests;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Makes and hashes API keys. A key has 256 random bits, so one round of SHA-256 protects it. */
public final class ApiKeys {
  /** Distinguishes a key from a password, for servers and for secret scanners. */
  public static final String PREFIX = "cdl_";

  private static final int RANDOM_BYTES = 32;

  private ApiKeys() {}

  public static String generateKey() {
    byte[] bytes = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(bytes);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Returns the SHA-256 digest of {@code secret}, in lowercase hexadecimal. */
  public static String computeDigest(String secret) {
    return HexFormat.of().formatHex(Digests.computeSha256(secret.getBytes(UTF_8)));
  }
}
