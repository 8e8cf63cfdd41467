package io.cedarline.search.batch;

import io.cedarline.search.nested.NestedDocuments;
import java.util.List;
import org.apache.lucene.util.BitSet;

/**
 * Matches the documents of one nesting level that enclose a match of {@code childFilter}.
 *
 * @param parents all documents of {@code parentLevel}
 */
record NestedFilter(AndFilter childFilter, String parentLevel, SetFilter parents)
    implements Filter {
  @Override
  public long estimateCount() {
    return Math.min(childFilter.estimateCount(), parents.estimateCount());
  }

  @Override
  public List<SetFilter> findCover() {
    return List.of(parents);
  }

  @Override
  public int selectSlots(Batch batch, int[] slots) {
    BitSet level = NestedDocuments.getDocuments(batch.segment.reader(), parentLevel);
    Batch children = new Batch(batch.segment, batch.scratch, batch.scratch.acquireInts());
    int childCount = 0;
    int slotCount = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      int parent = batch.documents[slot];
      int first = level.get(parent) ? NestedDocuments.findFirstDescendant(level, parent) : parent;
      for (int child = first; child < parent; child++) {
        children.documents[childCount++] = child;
        if (childCount == Batch.CAPACITY) {
          children.setCount(childCount);
          slotCount = addParents(batch, level, children, slots, slotCount);
          childCount = 0;
        }
      }
    }
    children.setCount(childCount);
    slotCount = addParents(batch, level, children, slots, slotCount);
    batch.scratch.release(children.documents);
    return slotCount;
  }

  /**
   * Appends the slots of the parents of the matching {@code children}, and returns the new count.
   */
  private int addParents(Batch batch, BitSet level, Batch children, int[] slots, int oldSlotCount) {
    childFilter.retainMatches(children);
    int slotCount = oldSlotCount;
    int slot = slotCount == 0 ? 0 : slots[slotCount - 1];
    for (int i = 0; i < children.count; i++) {
      while (batch.documents[slot] < children.documents[i] || !level.get(batch.documents[slot])) {
        slot++;
      }
      if (slotCount == 0 || slots[slotCount - 1] != slot) {
        slots[slotCount++] = slot;
      }
    }
    return slotCount;
  }
}
