package io.cedarline.cli.load;

import com.carrotsearch.hppc.LongHashSet;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;
import java.util.List;

/**
 * Refuses to send rows again if those of one id would not take effect in their order. The server
 * applies a row without its own key again, but may answer one with a key by its stored outcome. One
 * thread owns an instance.
 */
final class RestartCheck {
  private final LongHashSet keylessIdHashes = new LongHashSet();
  private final LongHashSet keyedIdHashes = new LongHashSet();
  private final String option;
  private final String advice;

  private RestartCheck(String option, String advice) {
    this.option = option;
    this.advice = advice;
  }

  /** Checks a file for {@code --restart}. */
  static void checkKeyedRows(RowSource source) throws IOException {
    if (source.hasKeysWithIds()) {
      RestartCheck check =
          new RestartCheck(
              "--restart",
              "To write both, remove the key. To add only new rows, put them in a new file. Or load"
                  + " this file into a new index.");
      source.readRows(
          (row, _) -> {
            if (row instanceof Row.Write write) {
              check.addRow(write);
            }
          });
    }
  }

  /** Checks a batch for {@code --uncertain-rows resend}. */
  static void checkResentItems(List<Item> items) {
    RestartCheck check =
        new RestartCheck(
            "--uncertain-rows resend",
            "Pass --uncertain-rows skip, and load the rows that are missing from a new file.");
    items.forEach(item -> check.addRow(item.write()));
  }

  private void addRow(Row.Write write) {
    if (!write.metadata().has(Row.ID)) {
      return;
    }
    String id = write.metadata().get(Row.ID).asText();
    long idHash = DerivedIds.hashText(id);
    if (write.hasKey()
        ? keylessIdHashes.contains(idHash)
        : readsDocument(write) && keyedIdHashes.contains(idHash)) {
      throw new IllegalArgumentException(
          "of line %d and an earlier row with the id [%s], only one has an [idempotency_key]. %s would write only the other again, so no row was written. %s"
              .formatted(write.line(), id, option, advice));
    }
    if (write.hasKey()) {
      keyedIdHashes.add(idHash);
    } else {
      keylessIdHashes.add(idHash);
    }
  }

  private static boolean readsDocument(Row.Write write) {
    return write.action().equals("update") || write.action().equals("create");
  }
}
