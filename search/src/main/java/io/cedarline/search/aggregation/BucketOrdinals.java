package io.cedarline.search.aggregation;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.StringHelper;

/**
 * A hash table that numbers pairs of owner and code in the order of their arrival, and links those
 * of each owner. The collecting thread owns an instance.
 */
final class BucketOrdinals {
  /** Probing a second slot mispredicts a branch, so the table is kept sparse. */
  private static final int MIN_SLOTS_PER_BUCKET = 4;

  private static final int MAX_DIRECT_CODE_COUNT = 1 << 16;
  private static final int INITIAL_CAPACITY = 32;
  private static final int BYTES_PER_CAPACITY =
      Long.BYTES + (2 + MIN_SLOTS_PER_BUCKET) * Integer.BYTES;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final CollectionContext context;

  /** Each holds an ordinal plus one, so that zero is empty. So do the two arrays of links. */
  private int[] slots = new int[MIN_SLOTS_PER_BUCKET * INITIAL_CAPACITY];

  /** The same by code, for the small codes of owner 0, as a top-level aggregation has. */
  private int[] directSlots = new int[0];

  private int[] lastByOwner = new int[1];
  private int[] previousOfOwner = new int[INITIAL_CAPACITY];
  private long[] codes = new long[INITIAL_CAPACITY];
  private int[] owners = new int[INITIAL_CAPACITY];
  private int size;

  BucketOrdinals(CollectionContext context) {
    this.context = context;
  }

  int getOrAddOrdinal(int owner, long code) {
    if (owner != 0 || code < 0 || code >= MAX_DIRECT_CODE_COUNT) {
      return getOrAddHashedOrdinal(owner, code);
    }
    int link = code < directSlots.length ? directSlots[(int) code] : 0;
    return link != 0 ? link - 1 : addDirectOrdinal((int) code);
  }

  /** Writes the ordinal of each value of {@code run}. */
  void getOrAddOrdinals(ValueRun run, int[] ordinals) {
    for (int i = 0; i < run.count; i++) {
      if (run.soleOwner == 0) {
        i = readDirectOrdinals(run.codes, i, run.count, ordinals);
      }
      if (i < run.count) {
        ordinals[i] = getOrAddOrdinal(run.owners[i], run.codes[i]);
      }
    }
  }

  /** Returns the index of the first code without a direct slot. The loop has no call, for speed. */
  private int readDirectOrdinals(long[] runCodes, int start, int end, int[] ordinals) {
    int[] links = directSlots;
    for (int i = start; i < end; i++) {
      long code = runCodes[i];
      if (code < 0 || code >= links.length || links[(int) code] == 0) {
        return i;
      }
      ordinals[i] = links[(int) code] - 1;
    }
    return end;
  }

  int getSize() {
    return size;
  }

  private int addDirectOrdinal(int code) {
    if (code >= directSlots.length) {
      int length = Math.min(2 * code + 1, MAX_DIRECT_CODE_COUNT);
      context.reserveBytes((long) Integer.BYTES * (length - directSlots.length));
      directSlots = Arrays.copyOf(directSlots, length);
    }
    int ordinal = addOrdinal(0, code);
    directSlots[code] = ordinal + 1;
    return ordinal;
  }

  private int getOrAddHashedOrdinal(int owner, long code) {
    int slot = findSlot(owner, code);
    return slots[slot] != 0 ? slots[slot] - 1 : addOrdinal(owner, code);
  }

  private int findSlot(int owner, long code) {
    // The seed differs by process, so that no set of values collides everywhere.
    long mixed = (code ^ StringHelper.GOOD_FAST_HASH_SEED) * GOLDEN_RATIO;
    long hash = ((mixed ^ (mixed >>> Integer.SIZE)) + owner) * GOLDEN_RATIO;
    int slot = (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
    while (slots[slot] != 0
        && (codes[slots[slot] - 1] != code || owners[slots[slot] - 1] != owner)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int addOrdinal(int owner, long code) {
    if (size == codes.length) {
      doubleCapacity();
    }
    if (owner >= lastByOwner.length) {
      context.reserveBytes(Integer.BYTES * (2L * owner - lastByOwner.length));
      lastByOwner = Arrays.copyOf(lastByOwner, 2 * owner);
    }
    int ordinal = size++;
    codes[ordinal] = code;
    owners[ordinal] = owner;
    previousOfOwner[ordinal] = lastByOwner[owner];
    lastByOwner[owner] = ordinal + 1;
    slots[findSlot(owner, code)] = ordinal + 1;
    return ordinal;
  }

  private void doubleCapacity() {
    context.reserveBytes((long) BYTES_PER_CAPACITY * size);
    codes = Arrays.copyOf(codes, 2 * size);
    owners = Arrays.copyOf(owners, 2 * size);
    previousOfOwner = Arrays.copyOf(previousOfOwner, 2 * size);
    slots = new int[2 * slots.length];
    for (int ordinal = 0; ordinal < size; ordinal++) {
      slots[findSlot(owners[ordinal], codes[ordinal])] = ordinal + 1;
    }
  }

  int getOwner(int ordinal) {
    return owners[ordinal];
  }

  long getCode(int ordinal) {
    return codes[ordinal];
  }

  int[] listOrdinals(int owner) {
    IntArrayList ordinals = new IntArrayList();
    for (int link = owner < lastByOwner.length ? lastByOwner[owner] : 0;
        link != 0;
        link = previousOfOwner[link - 1]) {
      ordinals.add(link - 1);
    }
    return ordinals.toArray();
  }
}
