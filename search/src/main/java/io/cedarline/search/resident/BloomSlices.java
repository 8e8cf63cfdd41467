package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;

/**
 * The {@link BloomColumn} filters of a term's documents, in the order of its {@link
 * FrequencyTiers}, transposed: slice b holds bit b of every filter. Testing 64 documents for
 * another term then reads five words, sequentially. Immutable. See journal/conjunctions.md.
 */
public final class BloomSlices implements Accountable {
  private static final int OVERHEAD_BYTES = 48;

  private final long[] words;
  private final int wordsPerSlice;

  /** Identifies the slices of {@code term}. */
  public record Key(Term term) implements TierOrderKey<BloomSlices> {
    /**
     * Each use of slices counts as one of the column, which new segments need. While that is
     * evicted, slices are not used, so they are evicted too.
     */
    @Override
    public PerSegment<BloomSlices> getValues(
        ResidentView view,
        PerSegment<Postings> postings,
        IOSupplier<PerSegment<FrequencyTiers>> tiers)
        throws IOException {
      try {
        view.getBloomColumn(term.field(), view.getSegments().getFirst());
      } catch (NotResidentException _) {
        return view.computeValues(_ -> null);
      }
      return TierOrderKey.super.getValues(view, postings, tiers);
    }

    @Override
    public BloomSlices buildValue(ResidentView view, Segment segment, int[] documents)
        throws IOException {
      return new BloomSlices(documents, view.getBloomColumn(term.field(), segment));
    }

    @Override
    public long estimateValueBytes(int documentCount) {
      return (long) Long.BYTES * documentCount;
    }
  }

  BloomSlices(int[] documents, BloomColumn column) {
    wordsPerSlice = Math.ceilDiv(documents.length, Long.SIZE);
    words = new long[Long.SIZE * wordsPerSlice];
    long[] block = new long[Long.SIZE];
    for (int word = 0; word < wordsPerSlice; word++) {
      for (int i = 0; i < Long.SIZE; i++) {
        int position = word * Long.SIZE + i;
        block[i] = position < documents.length ? column.getFilter(documents[position]) : 0;
      }
      transposeBits(block);
      for (int slice = 0; slice < Long.SIZE; slice++) {
        words[slice * wordsPerSlice + word] = block[slice];
      }
    }
  }

  /** Transposes a matrix of 64 by 64 bits, by swapping ever smaller off-diagonal blocks. */
  private static void transposeBits(long[] rows) {
    long lowColumns = 0xFFFF_FFFFL;
    for (int width = Long.SIZE / 2; width > 0; width /= 2, lowColumns ^= lowColumns << width) {
      for (int row = 0; row < Long.SIZE; row = (row + width + 1) & ~width) {
        long difference = ((rows[row] >>> width) ^ rows[row + width]) & lowColumns;
        rows[row] ^= difference << width;
        rows[row + width] ^= difference;
      }
    }
  }

  /**
   * Writes a bit for each document, which is set if its filter contains {@code hash}. {@code
   * target} gets {@code wordCount} words, of which the first is for position {@code 64 *
   * firstWord}.
   */
  public void testHash(int hash, int firstWord, int wordCount, long[] target) {
    int first = getOffset(hash, 0) + firstWord;
    int second = getOffset(hash, 1) + firstWord;
    int third = getOffset(hash, 2) + firstWord;
    int fourth = getOffset(hash, 3) + firstWord;
    int fifth = getOffset(hash, 4) + firstWord;
    // One loop for all slices overlaps their cache misses.
    for (int i = 0; i < wordCount; i++) {
      target[i] =
          words[first + i]
              & words[second + i]
              & words[third + i]
              & words[fourth + i]
              & words[fifth + i];
    }
  }

  private int getOffset(int hash, int ordinal) {
    return BloomColumn.getBitIndex(hash, ordinal) * wordsPerSlice;
  }

  @Override
  public long ramBytesUsed() {
    return OVERHEAD_BYTES + (long) Long.BYTES * Long.SIZE * wordsPerSlice;
  }
}
