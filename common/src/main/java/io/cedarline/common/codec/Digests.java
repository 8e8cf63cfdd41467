package io.cedarline.common.codec;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Cryptographic hashes. */
public final class Digests {
  private Digests() {}

  public static byte[] computeSha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }
}
