package io.cedarline.search.matching;

import io.cedarline.common.runtime.Cancellation;
import io.cedarline.search.compile.CompileBudget;
import io.cedarline.search.compile.FuzzyRewrite;
import io.cedarline.search.resident.EditDistance;
import io.cedarline.search.resident.TermSignature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Excludes the documents of a batch that lack a fuzzy term that a query requires. Each fuzzy term
 * is compared once with the distinct terms of the batch. One thread owns an instance.
 */
final class FuzzyCandidates {
  private record BatchTerm(BytesRef text, long signature, FixedBitSet slots) {}

  private static final int BYTES_PER_TERM = 160;

  private final AnalyzedDocument[] documents;
  private final CompileBudget budget;
  private final Map<String, List<BatchTerm>> termsByField = new HashMap<>();

  FuzzyCandidates(AnalyzedDocument[] documents, CompileBudget budget) {
    this.documents = documents;
    this.budget = budget;
  }

  /** Returns a superset of the slots that match {@code query}, which must not be rewritten. */
  FixedBitSet findSlots(Query query) {
    return switch (query) {
      case BoostQuery boosted -> findSlots(boosted.getQuery());
      case ConstantScoreQuery constant -> findSlots(constant.getQuery());
      case DisjunctionMaxQuery disMax -> findSlotsOfAny(disMax.getDisjuncts());
      case BooleanQuery bool -> findSlotsOfBoolean(bool);
      case FuzzyQuery fuzzy
          when fuzzy.getRewriteMethod() instanceof FuzzyRewrite
              && EditDistance.isSupported(fuzzy) ->
          findSlotsOfFuzzy(fuzzy);
      default -> createAllSlots();
    };
  }

  private FixedBitSet createAllSlots() {
    FixedBitSet slots = new FixedBitSet(documents.length);
    slots.set(0, documents.length);
    return slots;
  }

  private FixedBitSet findSlotsOfAny(Collection<Query> queries) {
    FixedBitSet slots = new FixedBitSet(documents.length);
    queries.forEach(query -> slots.or(findSlots(query)));
    return slots;
  }

  private FixedBitSet findSlotsOfBoolean(BooleanQuery query) {
    List<BooleanClause> required =
        query.clauses().stream().filter(BooleanClause::isRequired).toList();
    FixedBitSet slots =
        required.isEmpty() || query.getMinimumNumberShouldMatch() > 0
            ? findSlotsOfAny(query.getClauses(BooleanClause.Occur.SHOULD))
            : createAllSlots();
    required.forEach(clause -> slots.and(findSlots(clause.query())));
    return slots;
  }

  private FixedBitSet findSlotsOfFuzzy(FuzzyQuery query) {
    Cancellation.throwIfCancelled();
    FixedBitSet slots = new FixedBitSet(documents.length);
    EditDistance distance = new EditDistance(query);
    for (BatchTerm term : termsByField.computeIfAbsent(query.getField(), this::listTerms)) {
      if (distance.matchesTerm(term.text(), term.signature())) {
        slots.or(term.slots());
      }
    }
    return slots;
  }

  private List<BatchTerm> listTerms(String field) {
    List<BatchTerm> distinctTerms = new ArrayList<>();
    Map<BytesRef, FixedBitSet> slotsByText = new HashMap<>();
    for (int slot = 0; slot < documents.length; slot++) {
      for (var terms = documents[slot].iterateTerms(field); terms.advance(); ) {
        FixedBitSet slots = slotsByText.get(terms.term);
        if (slots == null) {
          budget.addPercolatedBytes(BYTES_PER_TERM + documents.length / Byte.SIZE);
          BytesRef text = terms.term.clone();
          slots = new FixedBitSet(documents.length);
          slotsByText.put(text, slots);
          distinctTerms.add(new BatchTerm(text, TermSignature.compute(text), slots));
        }
        slots.set(slot);
      }
    }
    return distinctTerms;
  }
}
