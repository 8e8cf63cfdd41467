package io.cedarline.common.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Strict UTF-8 decoding. Lenient decoding would map different inputs to one id or key. */
public final class Utf8 {
  private Utf8() {}

  /** Decodes {@code bytes}, or throws an error of {@code errorType} that names {@code subject}. */
  public static String decode(byte[] bytes, ErrorType errorType, String subject) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new CedarlineException(errorType, subject + " is not valid UTF-8", e);
    }
  }

  /** Throws as {@link #decode} does, without allocating for ASCII input. */
  public static void validate(byte[] bytes, ErrorType errorType, String subject) {
    int highBits = 0;
    for (byte value : bytes) {
      highBits |= value;
    }
    if (highBits < 0) {
      decode(bytes, errorType, subject);
    }
  }

  /** Returns whether {@code text} has no unpaired surrogate, which a JSON escape can produce. */
  public static boolean isEncodable(String text) {
    return text.codePoints().noneMatch(c -> Character.getType(c) == Character.SURROGATE);
  }

  /**
   * Returns at most {@code maxLength} characters that survive encoding unchanged. An unpaired
   * surrogate, which a cut can leave, becomes a question mark.
   */
  public static String truncateToEncodable(String text, int maxLength) {
    return new String(text.substring(0, Math.min(text.length(), maxLength)).getBytes(UTF_8), UTF_8);
  }
}
