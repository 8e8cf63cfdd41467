package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import io.cedarline.storage.document.StoreFormat.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Implements {@link StoreReader} over keys and values in the {@link StoreFormat}. */
abstract class EncodedReader implements StoreReader {
  abstract byte @Nullable [] readValue(byte[] key);

  /** Passes the keys and values of {@code range} to {@code visitor} until it returns false. */
  abstract void visitRange(KeyRange range, BiPredicate<byte[], byte[]> visitor);

  private byte @Nullable [] readContent(byte[] key) {
    byte[] value = readValue(key);
    return value == null ? null : StoreFormat.decodeValue(key, value);
  }

  @Override
  public final byte @Nullable [] get(Table table, StoreKey key) {
    return readContent(StoreFormat.encodeKey(table, key));
  }

  @Override
  public final byte @Nullable [] getShardState(ShardId shard) {
    return readContent(StoreFormat.encodeStateKey(shard));
  }

  @Override
  public final byte @Nullable [] getShardDefinition(ShardId shard) {
    return readContent(StoreFormat.encodeDefinitionKey(shard));
  }

  @Override
  public final SortedMap<ShardId, byte[]> listShardStates() {
    SortedMap<ShardId, byte[]> states = new TreeMap<>();
    visitRange(
        StoreFormat.getStateRange(),
        (key, value) -> {
          byte[] state = StoreFormat.decodeValue(key, value);
          states.put(StoreFormat.decodeShardKey(key), state);
          return true;
        });
    return states;
  }

  @Override
  public final List<ShardId> listDefinedShards() {
    List<ShardId> shards = new ArrayList<>();
    visitRange(
        StoreFormat.getDefinitionRange(), (key, _) -> shards.add(StoreFormat.decodeShardKey(key)));
    return shards;
  }

  @Override
  public final List<StoreEntry> scan(
      Table table, ShardId shard, @Nullable StoreKey after, int maxCount, long maxBytes) {
    PageCollector collector = new PageCollector(maxCount, maxBytes);
    visitRange(StoreFormat.getRange(table, shard, after), collector::add);
    return collector.entries;
  }

  private static final class PageCollector {
    private final List<StoreEntry> entries = new ArrayList<>();
    private final int maxCount;
    private long remainingBytes;

    PageCollector(int maxCount, long maxBytes) {
      this.maxCount = maxCount;
      remainingBytes = maxBytes;
    }

    boolean add(byte[] key, byte[] value) {
      byte[] content = StoreFormat.decodeValue(key, value);
      entries.add(new StoreEntry(StoreFormat.decodeKey(key), content));
      remainingBytes -= content.length;
      return entries.size() < maxCount && remainingBytes > 0;
    }
  }
}
