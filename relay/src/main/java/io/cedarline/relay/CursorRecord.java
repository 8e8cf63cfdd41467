package io.cedarline.relay;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cedarline.client.http.ClientJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The value of a record in the cursor topic, whose key is the consumer's name. It is UTF-8 JSON:
 *
 * <pre>{"version": 1, "consumer_uuid": "...", "relay_id": "...", "cursor": "..."}</pre>
 *
 * Kafka checksums the record, and the cluster verifies the cursor's signature.
 *
 * @param relayId identifies the process that wrote it
 * @param cursor null until the first page
 */
record CursorRecord(
    int version,
    @JsonProperty(value = "consumer_uuid", required = true) String consumerUuid,
    @JsonProperty(value = "relay_id", required = true) String relayId,
    @JsonProperty(required = true) @Nullable String cursor) {
  private static final int FORMAT_VERSION = 1;

  CursorRecord {
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException("format version " + version + " is not " + FORMAT_VERSION);
    }
  }

  static CursorRecord of(String consumerUuid, String relayId, @Nullable String cursor) {
    return new CursorRecord(FORMAT_VERSION, consumerUuid, relayId, cursor);
  }

  static CursorRecord decode(byte[] value) throws IOException {
    return ClientJson.MAPPER.readValue(value, CursorRecord.class);
  }

  CursorRecord withCursor(String newCursor) {
    return of(consumerUuid, relayId, newCursor);
  }

  byte[] encode() {
    try {
      return ClientJson.MAPPER.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
