package io.cedarline.cli.load;

import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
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
    return deriveIds(List.of(content)).getFirst();
  }

  /** Returns an id for each form of one row's content. The first form counts the occurrences. */
  List<String> deriveIds(List<String> contents) {
    List<byte[]> hashes =
        contents.stream().map(content -> DigestUtils.sha256(path + "\n" + content)).toList();
    int occurrence = occurrenceCounts.addTo(ByteBuffer.wrap(hashes.getFirst()).getLong(), 1);
    return hashes.stream()
        .map(
            hash ->
                Base64.getUrlEncoder().encodeToString(Arrays.copyOf(hash, HASH_BYTES))
                    + "-"
                    + occurrence)
        .toList();
  }
}
