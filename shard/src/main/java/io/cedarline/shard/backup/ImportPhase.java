package io.cedarline.shard.backup;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import java.util.List;

/** Whether a shard is being restored. The stored form is the position, so only append. */
public enum ImportPhase {
  /** No import has begun. */
  NONE,
  /** The shard accepts imported rows, and expires no documents. */
  OPEN,
  /** The import has ended. A late or repeated page is refused, so it cannot undo a write. */
  CLOSED;

  public static ImportPhase read(BinaryReader input) {
    int tag = input.readByte();
    if (tag >= values().length) {
      throw new CorruptDataException("unknown import phase " + tag);
    }
    return values()[tag];
  }

  public void write(BinaryWriter output) {
    output.writeByte(List.of(values()).indexOf(this));
  }
}
