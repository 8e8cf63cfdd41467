package io.cedarline.search.index;

import java.util.zip.CRC32C;

/** What a search index knows of a document's identity and contents. */
public record IndexedDocument(String id, long routingHash, long seqNo, long version, int checksum) {
  /** Returns the CRC-32C of {@code source}, the value of {@link #checksum}. */
  public static int computeChecksum(byte[] source) {
    CRC32C checksum = new CRC32C();
    checksum.update(source);
    return (int) checksum.getValue();
  }
}
