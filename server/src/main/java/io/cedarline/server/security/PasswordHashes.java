package io.cedarline.server.security;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Hashes passwords with PBKDF2-HMAC-SHA256. Layout of a hash, separated by colons: {@code
 * pbkdf2-sha256}, the iteration count, the salt and the derived key, both in hexadecimal.
 */
final class PasswordHashes {
  private static final String SCHEME = "pbkdf2-sha256";
  private static final int ITERATION_COUNT = 600_000;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();

  private PasswordHashes() {}

  static String computeHash(String password) {
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    return formatHash(salt, deriveKey(password, salt, ITERATION_COUNT));
  }

  /** Returns a hash that costs as much to check as a real one, and matches no known password. */
  static String createUnmatchableHash() {
    return formatHash(new byte[SALT_BYTES], new byte[KEY_BYTES]);
  }

  static boolean matches(String hash, String password) {
    String[] parts = hash.split(":", -1);
    if (parts.length != 4 || !parts[0].equals(SCHEME)) {
      throw new IllegalStateException("a stored password hash is not of scheme " + SCHEME);
    }
    byte[] key = deriveKey(password, HEX.parseHex(parts[2]), Integer.parseInt(parts[1]));
    return MessageDigest.isEqual(key, HEX.parseHex(parts[3]));
  }

  private static String formatHash(byte[] salt, byte[] key) {
    return "%s:%d:%s:%s"
        .formatted(SCHEME, ITERATION_COUNT, HEX.formatHex(salt), HEX.formatHex(key));
  }

  private static byte[] deriveKey(String password, byte[] salt, int iterationCount) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(
              new PBEKeySpec(password.toCharArray(), salt, iterationCount, KEY_BYTES * 8))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks PBKDF2", e);
    }
  }
}
