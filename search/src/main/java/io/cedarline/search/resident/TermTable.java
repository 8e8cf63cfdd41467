package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of the terms of one field of one segment, which holds the postings of the rare ones.
 * Those are most of what searches load: common terms stay cached, and in a new segment nearly every
 * term is rare. A look-up takes two cache misses. Thread-safe.
 */
final class TermTable extends TermLookup {
  private static final int MAX_INLINE_DOCUMENT_COUNT = 64;
  private static final int MAX_ENTRY_BYTES = 1 << 27;
  private static final int OFFSET_MASK = MAX_ENTRY_BYTES - 1;
  private static final int EMPTY_SLOT = 0;

  /** Beyond this many, the terms of a field of nearly unique values take too much memory. */
  private static final int MAX_UNIQUE_TERM_COUNT = 1 << 18;

  /** For linear probing. A slot has an offset in {@code entries}, and above it bits of the hash. */
  private final int[] slots;

  /** For each term: its length, its bytes, and the number of postings that follow; 0 if common. */
  private final byte[] entries;

  private TermTable(int[] slots, byte[] entries) {
    this.slots = slots;
    this.entries = entries;
  }

  /** Returns a {@link TermFilter} instead if the field has too many terms. */
  static TermLookup load(Terms terms, LongConsumer reserver) throws IOException {
    if (terms.size() > MAX_UNIQUE_TERM_COUNT + terms.getDocCount() / 2) {
      return TermFilter.load(terms, reserver);
    }
    int slotCount = Math.toIntExact(terms.size() * 3 / 2 + 1);
    reserver.accept((long) Integer.BYTES * slotCount + LuceneTermCursor.ESTIMATED_BYTES);
    int[] slots = new int[slotCount];
    ByteBuffersDataOutput entries = new ByteBuffersDataOutput();
    // No entry may have the offset of an empty slot.
    entries.writeByte((byte) 0);
    long reservedBytes = 0;
    PostingsEnum postings = null;
    TermsEnum iterator = terms.iterator();
    for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
      long offset = entries.size();
      if (offset >= MAX_ENTRY_BYTES) {
        // The reservation that was made so far exceeds the size of a filter.
        return TermFilter.load(terms, _ -> {});
      }
      if (offset > reservedBytes + reservedBytes / 8) {
        reserver.accept(offset - reservedBytes);
        reservedBytes = offset;
      }
      insertSlot(slots, computeHash(term), (int) offset);
      entries.writeVInt(term.length);
      entries.writeBytes(term.bytes, term.offset, term.length);
      boolean isInline = iterator.docFreq() <= MAX_INLINE_DOCUMENT_COUNT;
      entries.writeVInt(isInline ? iterator.docFreq() : 0);
      if (isInline) {
        postings = iterator.postings(postings, PostingsEnum.FREQS);
        InlinePostings.write(postings, entries);
      }
    }
    reserver.accept(entries.size() - reservedBytes);
    return new TermTable(slots, entries.toArrayCopy());
  }

  private static void insertSlot(int[] slots, long hash, int offset) {
    int index = computeIndex(hash, slots.length);
    while (slots[index] != EMPTY_SLOT) {
      index = getNextIndex(slots, index);
    }
    slots[index] = ((int) hash & ~OFFSET_MASK) | offset;
  }

  private static int getNextIndex(int[] slots, int index) {
    return index + 1 == slots.length ? 0 : index + 1;
  }

  @Override
  <V> @Nullable V readTerm(LeafReader segment, Term term, long hash, Reader<V> reader)
      throws IOException {
    for (int index = computeIndex(hash, slots.length);
        slots[index] != EMPTY_SLOT;
        index = getNextIndex(slots, index)) {
      if (((slots[index] ^ (int) hash) & ~OFFSET_MASK) == 0) {
        ByteArrayDataInput input = new ByteArrayDataInput(entries);
        input.setPosition(slots[index] & OFFSET_MASK);
        if (skipIfEqual(input, term.bytes())) {
          int documentCount = input.readVInt();
          return documentCount == 0
              ? readFromLucene(segment, term, reader)
              : reader.read(new InlinePostings(input, documentCount));
        }
      }
    }
    return null;
  }

  private boolean skipIfEqual(ByteArrayDataInput input, BytesRef term) throws IOException {
    int length = input.readVInt();
    int start = input.getPosition();
    input.skipBytes(length);
    return Arrays.equals(
        entries, start, start + length, term.bytes, term.offset, term.offset + term.length);
  }
}
