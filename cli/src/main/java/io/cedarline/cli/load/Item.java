package io.cedarline.cli.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.input.Row;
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
   * Returns the item's lines of a bulk body. A key from the file takes precedence over the batch's.
   */
  String formatLines(Checkpoint batch) {
    ObjectNode actionLine = Json.MAPPER.createObjectNode();
    actionLine
        .putObject(hasDerivedId ? "create" : write.action())
        .put("idempotency_key", batch.createKey(rowNumber))
        .setAll(write.metadata());
    return actionLine + "\n" + (write.body() == null ? "" : write.body() + "\n");
  }
}
