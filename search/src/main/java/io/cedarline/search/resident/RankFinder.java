package io.cedarline.search.resident;

import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranks of documents in a set: the number of its members before each. It is fastest if
 * successive lists are equal or adjacent. The searching thread owns an instance.
 */
final class RankFinder {
  private @Nullable DocumentSet lastSet;
  private int[] lastDocuments = new int[0];
  private int[] lastRanks = new int[0];
  private int lastCount;

  /** The exact bitmap of {@link #lastSet} has {@link #cursorRank} members before this word. */
  private int cursorWord;

  private int cursorRank;
  private int[] wordRanks = new int[0];

  /** The first {@code count} of {@code documents} ascend, may repeat, and are in {@code set}. */
  void findRanks(DocumentSet set, int[] documents, int count, int[] ranks) {
    if (count == 0) {
      return;
    }
    if (!set.equals(lastSet)) {
      lastSet = set;
      lastCount = 0;
      cursorWord = 0;
      cursorRank = 0;
    }
    if (!Arrays.equals(documents, 0, count, lastDocuments, 0, lastCount)) {
      lastDocuments = ArrayUtil.growNoCopy(lastDocuments, count);
      lastRanks = ArrayUtil.growNoCopy(lastRanks, count);
      lastCount = count;
      System.arraycopy(documents, 0, lastDocuments, 0, count);
      long[] words = set.getExactWords();
      if (words != null) {
        findInBitmap(words, documents, count, lastRanks);
      } else {
        findInArray(set, documents, count, lastRanks);
      }
    }
    System.arraycopy(lastRanks, 0, ranks, 0, count);
  }

  private void findInBitmap(long[] words, int[] documents, int count, int[] ranks) {
    int firstWord = documents[0] >>> 6;
    int wordCount = (documents[count - 1] >>> 6) - firstWord + 1;
    int rank =
        cursorRank
            + countBits(words, cursorWord, firstWord)
            - countBits(words, firstWord, cursorWord);
    wordRanks = ArrayUtil.growNoCopy(wordRanks, wordCount);
    for (int i = 0; i < wordCount; i++) {
      wordRanks[i] = rank;
      rank += Long.bitCount(words[firstWord + i]);
    }
    cursorWord = firstWord + wordCount;
    cursorRank = rank;
    for (int i = 0; i < count; i++) {
      int doc = documents[i];
      ranks[i] = wordRanks[(doc >>> 6) - firstWord] + countLowerBitsOfWord(words, doc);
    }
  }

  private static int countBits(long[] words, int start, int end) {
    int count = 0;
    for (int i = start; i < end; i++) {
      count += Long.bitCount(words[i]);
    }
    return count;
  }

  private static int countLowerBitsOfWord(long[] words, int bit) {
    return Long.bitCount(words[bit >>> 6] & ~(-1L << bit));
  }

  /** Few bits of a coarse bitmap cover several members, so counting bits is nearly exact. */
  private static void findInArray(DocumentSet set, int[] documents, int count, int[] ranks) {
    int[] members = Objects.requireNonNull(set.getDocuments());
    for (int i = 0; i < count; i++) {
      int doc = documents[i];
      int rank = set.estimateRank(doc);
      rank += (members[rank] - doc) >>> 31;
      ranks[i] = members[rank] == doc ? rank : SortedInts.advance(members, rank, doc);
    }
  }
}
