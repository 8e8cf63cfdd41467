package io.cedarline.search.aggregation;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A batch of one segment. Each row is a document and an owner. Documents ascend, and one may repeat
 * with another owner. The arrays are valid only during the call that passes them.
 */
final class Rows {
  static final int MIXED_OWNERS = -1;

  final int[] documents;
  final int count;
  private final int @Nullable [] owners;
  private final int soleOwner;

  Rows(int[] documents, int count, int soleOwner) {
    this.documents = documents;
    this.count = count;
    this.soleOwner = soleOwner;
    owners = null;
  }

  Rows(int[] documents, int count, int[] owners) {
    this.documents = documents;
    this.count = count;
    this.owners = owners;
    soleOwner = MIXED_OWNERS;
  }

  /** Returns {@link #MIXED_OWNERS}, unless the parent has few buckets and a batch for each. */
  int getSoleOwner() {
    return soleOwner;
  }

  int getOwner(int row) {
    return owners == null ? soleOwner : owners[row];
  }

  void copyOwners(int startRow, int length, int[] output) {
    if (owners == null) {
      Arrays.fill(output, 0, length, soleOwner);
    } else {
      System.arraycopy(owners, startRow, output, 0, length);
    }
  }

  /** Writes each document once, and returns their number. */
  int copyDistinctDocuments(int[] output) {
    int distinctCount = 0;
    for (int row = 0; row < count; row++) {
      if (row == 0 || documents[row] != documents[row - 1]) {
        output[distinctCount++] = documents[row];
      }
    }
    return distinctCount;
  }
}
