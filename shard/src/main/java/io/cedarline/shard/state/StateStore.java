package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.document.DocumentStore;
import io.cedarline.storage.document.StoreBatch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ShardState} in its document store, as two records that start with a format version
 * byte: the generations, and everything else. One thread at a time may use it.
 */
public final class StateStore {
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 3;
  private static final int SECOND_LEVEL_FORMAT_VERSION = 4;

  private final DocumentStore store;

  public StateStore(DocumentStore store) {
    this.store = store;
  }

  /** Adds {@code state} to {@code batch}; {@code stored} is the state that the store now holds. */
  public static void addTo(StoreBatch batch, ShardState state, @Nullable ShardState stored) {
    int stateVersion =
        state.history().needsFormatVersion4() || state.retention().hasKeyTimeBound()
            ? SECOND_LEVEL_FORMAT_VERSION
            : FORMAT_VERSION;
    BinaryWriter output = new BinaryWriter().writeByte(stateVersion);
    state.write(output, stateVersion);
    batch.putShardState(state.shardId(), output.toByteArray());
    if (stored == null
        || stored.appliedIndex() == 0
        || !stored.generations().equals(state.generations())) {
      // Only a restore at feature level 2 imports periods.
      int generationsVersion =
          state.generations().history().imported().isEmpty()
              ? FORMAT_VERSION
              : MappingHistory.IMPORT_FORMAT_VERSION;
      BinaryWriter generations = new BinaryWriter().writeByte(generationsVersion);
      state.generations().write(generations, generationsVersion);
      batch.putShardDefinition(state.shardId(), generations.toByteArray());
    }
  }

  /** Returns the stored state of {@code shardId}, or an empty one. */
  public ShardState load(ShardId shardId) {
    byte[] state = store.getShardState(shardId);
    if (state == null) {
      return ShardState.createEmpty(shardId);
    }
    byte[] generations = store.getShardDefinition(shardId);
    if (generations == null) {
      throw new CorruptDataException("shard [" + shardId + "] has a state but no definitions");
    }
    BinaryReader generationsInput = new BinaryReader(generations);
    int generationsVersion =
        generationsInput.readVersion(
            "shard state", OLDEST_FORMAT_VERSION, MappingHistory.IMPORT_FORMAT_VERSION);
    BinaryReader input = new BinaryReader(state);
    return ShardState.read(
        input,
        readFormatVersion(input),
        shardId,
        Generations.read(generationsInput, generationsVersion));
  }

  private static int readFormatVersion(BinaryReader input) {
    return input.readVersion("shard state", OLDEST_FORMAT_VERSION, SECOND_LEVEL_FORMAT_VERSION);
  }

  /**
   * Like {@link #load}, but first narrows a store that was forked from an ancestor's to {@code
   * shardId}. That is repeated after a crash, until the new state record is durable. Blocks.
   */
  public ShardState loadOrInherit(ShardId shardId) {
    for (ShardId stored : store.listShardStates().keySet()) {
      if (stored.isAncestorOf(shardId)) {
        StoreBatch batch = new StoreBatch().deleteShardState(stored);
        addTo(batch, load(stored).narrowTo(shardId), null);
        store.deleteRowsOutside(shardId);
        store.write(batch);
      } else if (!stored.equals(shardId)) {
        throw new CorruptDataException(
            "the store of shard [" + shardId + "] holds shard [" + stored + "]");
      }
    }
    return load(shardId);
  }
}
