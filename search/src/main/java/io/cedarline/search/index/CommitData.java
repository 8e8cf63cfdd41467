package io.cedarline.search.index;

import io.cedarline.common.codec.CorruptDataException;
import java.util.Base64;
import java.util.Map;

/**
 * What each Lucene commit records in its user data, under the commit's checksum: {@code format}
 * (2), {@code log_index} (decimal) and {@code user_data} (Base64). The format also covers the
 * layout of the fields.
 */
record CommitData(long logIndex, byte[] userData) {
  static final CommitData NONE = new CommitData(0, new byte[0]);

  private static final String FORMAT_VERSION = "2";

  static CommitData parse(Map<String, String> entries) {
    String logIndex = entries.get("log_index");
    String userData = entries.get("user_data");
    if (!FORMAT_VERSION.equals(entries.get("format")) || logIndex == null || userData == null) {
      throw new CorruptDataException(
          "search index commit has format %s, expected %s"
              .formatted(entries.get("format"), FORMAT_VERSION));
    }
    return new CommitData(Long.parseLong(logIndex), Base64.getDecoder().decode(userData));
  }

  Map<String, String> toMap() {
    return Map.of(
        "format", FORMAT_VERSION,
        "log_index", Long.toString(logIndex),
        "user_data", Base64.getEncoder().encodeToString(userData));
  }
}
