package io.cedarline.cli.load;

import com.carrotsearch.hppc.LongHashSet;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;

/** Refuses to load a file again if the rows of one id would not take effect in its order. */
final class RestartCheck {
  private RestartCheck() {}

  /**
   * Throws if a row with its own key follows a row of the same id without one. The server applies
   * the earlier row again, but may answer the later one with its stored outcome.
   */
  static void checkKeyedRows(RowSource source) throws IOException {
    if (!source.hasKeysWithIds()) {
      return;
    }
    LongHashSet keylessIdHashes = new LongHashSet();
    source.readRows(
        (row, _) -> {
          if (row instanceof Row.Write write && write.metadata().has(Row.ID)) {
            String id = write.metadata().get(Row.ID).asText();
            if (!write.hasKey()) {
              keylessIdHashes.add(DerivedIds.hashText(id));
            } else if (keylessIdHashes.contains(DerivedIds.hashText(id))) {
              throw new IllegalArgumentException(
                  ("line %d has an [idempotency_key], but an earlier row with the id [%s] has none."
                       + " --restart would write only the earlier row again, so no row was written."
                       + " To write both, remove the key. To add only new rows, put them in a new"
                       + " file. Or load this file into a new index.")
                      .formatted(write.line(), id));
            }
          }
        });
  }
}
