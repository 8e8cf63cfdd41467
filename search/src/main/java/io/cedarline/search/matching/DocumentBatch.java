package io.cedarline.search.matching;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.runtime.Cancellation;
import io.cedarline.search.compile.CompileContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a {@code percolate} query, inverted by term hash. A slot is the index of a
 * document in the request. One thread owns an instance.
 */
public final class DocumentBatch {
  private static final int BYTES_PER_DISTINCT_HASH = 64;
  private static final int BYTES_PER_FIELD = 128;

  private final AnalyzedDocument[] documents;
  private final int[][] hashesBySlot;

  private final IntObjectHashMap<FixedBitSet> slotsByHash = new IntObjectHashMap<>();
  private final LuceneVerifier verifier;

  /** Throws a 400 if a value of {@code sources} does not fit its field. */
  public DocumentBatch(CompileContext context, List<ObjectNode> sources) {
    documents = new AnalyzedDocument[sources.size()];
    hashesBySlot = new int[sources.size()][];
    verifier = new LuceneVerifier(context, sources, documents);
    for (int slot = 0; slot < documents.length; slot++) {
      Cancellation.throwIfCancelled();
      context.schema().validateMappedValues(sources.get(slot));
      AnalyzedDocument document =
          AnalyzedDocument.analyzeAllFields(context.schema(), sources.get(slot));
      documents[slot] = document;
      hashesBySlot[slot] = QueryKeys.listHashes(context.schema(), document);
      context
          .budget()
          .addPercolatedBytes(
              document.getBytes().length
                  + (long) BYTES_PER_FIELD * document.getFields().size()
                  + (long) Integer.BYTES * hashesBySlot[slot].length);
      for (int hash : hashesBySlot[slot]) {
        FixedBitSet slots = slotsByHash.get(hash);
        if (slots == null) {
          context
              .budget()
              .addPercolatedBytes(BYTES_PER_DISTINCT_HASH + documents.length / Byte.SIZE);
          slots = new FixedBitSet(documents.length);
          slotsByHash.put(hash, slots);
        }
        slots.set(slot);
      }
    }
  }

  FixedBitSet createAllSlots() {
    FixedBitSet slots = new FixedBitSet(documents.length);
    slots.set(0, documents.length);
    return slots;
  }

  /** Returns the slots with the marked {@code hash}, which the caller must not change. */
  @Nullable FixedBitSet findSlotsWithHash(int hash) {
    return slotsByHash.get(hash);
  }

  /** The caller must not change the result. */
  int[][] getHashesBySlot() {
    return hashesBySlot;
  }

  private static int findNextSlot(FixedBitSet slots, int start) {
    return start < slots.length() ? slots.nextSetBit(start) : DocIdSetIterator.NO_MORE_DOCS;
  }

  /** Returns the first {@code maxCount} slots whose documents match {@code query}. */
  public List<Integer> findMatches(SavedQuery query, int maxCount) {
    FixedBitSet candidates = createAllSlots();
    FixedBitSet union = new FixedBitSet(documents.length);
    for (int[] hashes : QueryKeys.listRequiredHashes(query.getCondition())) {
      union.clear();
      for (int hash : hashes) {
        FixedBitSet slots = findSlotsWithHash(QueryKeys.markHash(hash));
        if (slots != null) {
          union.or(slots);
        }
      }
      candidates.and(union);
    }
    return findMatches(query, candidates, maxCount);
  }

  List<Integer> findMatches(SavedQuery query, FixedBitSet candidates, int maxCount) {
    List<Integer> matches = new ArrayList<>();
    IntPredicate exactTest = null;
    for (int slot = findNextSlot(candidates, 0);
        slot < documents.length && matches.size() < maxCount;
        slot = findNextSlot(candidates, slot + 1)) {
      float result = query.getCondition().evaluate(documents[slot]);
      boolean isMatch = result >= 0;
      if (Float.isNaN(result)) {
        exactTest = exactTest == null ? verifier.createSlotTest(query.parseJson()) : exactTest;
        isMatch = exactTest.test(slot);
      }
      if (isMatch) {
        matches.add(slot);
      }
    }
    return matches;
  }
}
