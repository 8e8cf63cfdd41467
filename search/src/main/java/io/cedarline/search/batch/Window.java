package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.util.Arrays;

/** A bitmap of candidates among consecutive documents of one segment. */
final class Window {
  static final int SIZE = 1 << 14;

  final long[] words = new long[SIZE / Long.SIZE];
  final Segment segment;
  int start;
  int end;
  int wordCount;

  Window(Segment segment) {
    this.segment = segment;
  }

  /** Moves to the documents from {@code newStart}, a multiple of the size, with no candidate. */
  void reset(int newStart) {
    start = newStart;
    end = start + Math.min(SIZE, segment.maxDoc() - start);
    wordCount = Math.ceilDiv(end - start, Long.SIZE);
    Arrays.fill(words, 0);
  }

  /** Returns the index of the window's first word in a bitmap of the whole segment. */
  int getFirstWord() {
    return start / Long.SIZE;
  }

  int countCandidates() {
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      count += Long.bitCount(words[i]);
    }
    return count;
  }

  void moveCandidatesTo(Batch batch) {
    int[] documents = batch.documents;
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      int base = start + i * Long.SIZE;
      for (long word = words[i]; word != 0; word &= word - 1) {
        documents[count++] = base + Long.numberOfTrailingZeros(word);
      }
    }
    batch.setCount(count);
  }
}
