package io.cedarline.shard.store;

import io.cedarline.common.id.ShardId;
import io.cedarline.storage.document.StoreKey;
import io.cedarline.storage.document.StoreReader;
import io.cedarline.storage.document.Table;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One bounded step of a scan over a table. It is empty only at the end of the range. */
public record ScanPage(List<Row> rows) {
  private static final int MAX_ROW_COUNT = 256;
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** A key and its value, which may be past its retention. */
  public record Row(TableKey key, StoredValue value) {}

  /** Reads the rows of {@code range} that follow {@code after}. Blocks. */
  public static ScanPage read(
      StoreReader reader, Table table, ShardId range, @Nullable StoreKey after) {
    return new ScanPage(
        reader.scan(table, range, after, MAX_ROW_COUNT, MAX_BYTE_COUNT).stream()
            .map(
                entry ->
                    new Row(
                        new TableKey(table, entry.key()), StoredValue.CODEC.decode(entry.value())))
            .toList());
  }

  /** Passes every row of {@code range} to {@code visitor}, in key order. Blocks. */
  public static void visitAll(
      StoreReader reader, Table table, ShardId range, Consumer<Row> visitor) {
    ScanPage page = read(reader, table, range, null);
    while (!page.isEnd()) {
      page.rows.forEach(visitor);
      page = read(reader, table, range, page.getLastKey());
    }
  }

  public boolean isEnd() {
    return rows.isEmpty();
  }

  public StoreKey getLastKey() {
    return rows.getLast().key.key();
  }
}
