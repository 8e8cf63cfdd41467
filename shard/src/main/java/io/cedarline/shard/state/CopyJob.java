package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.shard.Document;
import io.cedarline.shard.event.Origin;

/**
 * The {@code copy} events that a split or rollover still owes to consumers that opted in.
 *
 * @param id the sequence number after the operation's marker
 * @param nextHash the copies of all documents below this hash are logged
 * @param isRestricted whether only the documents that existed at {@code id} get a copy. The first
 *     change of such a document logs it, and raises the document's sequence number.
 */
public record CopyJob(long id, Origin origin, long nextHash, boolean isRestricted) {
  /** Set in the byte of the origin, from feature level 4. */
  private static final int RESTRICTED_FLAG = 0x40;

  CopyJob(long id, Origin origin) {
    this(id, origin, 0, false);
  }

  static CopyJob read(BinaryReader input) {
    long id = input.readVarLong();
    int code = input.readByte();
    return new CopyJob(
        id,
        Origin.fromCode(code & ~RESTRICTED_FLAG),
        input.readVarLong(),
        (code & RESTRICTED_FLAG) != 0);
  }

  void write(BinaryWriter output) {
    output
        .writeVarLong(id)
        .writeByte(origin.getCode() | (isRestricted ? RESTRICTED_FLAG : 0))
        .writeVarLong(nextHash);
  }

  CopyJob advance(long jobId, long newNextHash) {
    return jobId == id ? new CopyJob(id, origin, newNextHash, isRestricted) : this;
  }

  CopyJob restrict(long jobId) {
    return jobId == id ? new CopyJob(id, origin, nextHash, true) : this;
  }

  /** Returns whether this job still lacks the live {@code document} with {@code hash}. */
  public boolean needsCopy(long hash, Document document) {
    return hash >= nextHash && (!isRestricted || document.sequence() < id);
  }
}
