package io.cedarline.cli.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.Row;
import io.cedarline.client.Write;
import io.cedarline.common.json.Json;

/**
 * A row that is ready to send.
 *
 * @param hasDerivedId if so, it is a {@code create}, and a conflict means that it was loaded before
 */
record Item(long rowNumber, Row.Write write, boolean hasDerivedId) {
  String getDocumentId() {
    return write.metadata().path(Row.ID).asText();
  }

  /**
   * A key from the file takes precedence over the batch's. Its write goes to the alias, so that the
   * server also looks for the key in the alias's former write indices.
   */
  Write toWrite(TargetIndex.Description index, Checkpoint batch) {
    ObjectNode metadata = Json.MAPPER.createObjectNode();
    metadata.put("_index", index.name()).put("idempotency_key", batch.createKey(rowNumber));
    metadata.setAll(write.metadata());
    if (index.alias() != null && write.metadata().has("idempotency_key")) {
      metadata.put("_index", index.alias());
    } else if (index.alias() != null) {
      metadata.remove("require_alias");
    }
    return Write.ofBulkItem(hasDerivedId ? "create" : write.action(), metadata, write.body());
  }
}
