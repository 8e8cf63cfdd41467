package io.cedarline.cli.load;

import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Gives a row without an id one that follows from the file's path, the row's content and the number
 * of identical rows before it. Inserting or correcting other rows does not change it. It keeps 12
 * to 32 bytes for each distinct row. One thread owns it.
 */
final class DerivedIds {
  private static final int HASH_BYTES = 15;

  private final String path;
  private final LongIntHashMap occurrenceCounts = new LongIntHashMap();

  DerivedIds(String path) {
    this.path = path;
  }

  String deriveId(String content) {
    byte[] hash = DigestUtils.sha256(path + "\n" + content);
    int occurrence = occurrenceCounts.addTo(ByteBuffer.wrap(hash).getLong(), 1);
    return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(hash, HASH_BYTES))
        + "-"
        + occurrence;
  }

  /** Returns {@code id} without its occurrence number. */
  static String getPrefix(String id) {
    return id.substring(0, id.lastIndexOf('-') + 1);
  }
}
