package io.cedarline.search.highlight;

import io.cedarline.search.resident.EditDistance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.analysis.CharArrayMap;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * The terms, patterns and phrases of {@link HighlightedTerms} that apply to one field. One thread
 * owns an instance.
 */
final class FieldClauses {
  private static final int INITIAL_TERM_CAPACITY = 32;

  private final Predicate<String> fieldMatcher;
  private final CharArrayMap<Label> terms = new CharArrayMap<>(INITIAL_TERM_CAPACITY, false);
  private final List<TermPattern> patterns = new ArrayList<>();
  private final List<List<Set<Label>>> phrases = new ArrayList<>();
  private boolean needsLucene;

  /** A term or a pattern. A term that occurs only in phrases has no {@code matchesAlone}. */
  record Label(int index, BytesRef text, boolean matchesAlone) {}

  record TermPattern(Label label, Predicate<BytesRef> matcher) {}

  FieldClauses(BooleanQuery query, Predicate<String> fieldMatcher) {
    this.fieldMatcher = fieldMatcher;
    for (BooleanClause clause : query) {
      if (clause.query() instanceof TermQuery term && fieldMatcher.test(term.getTerm().field())) {
        addTerm(term.getTerm(), true);
      }
    }
    for (BooleanClause clause : query) {
      switch (clause.query()) {
        case TermQuery _ -> {}
        case PhraseQuery phrase ->
            addPhrase(
                Arrays.stream(phrase.getTerms())
                    .map(term -> new Term[] {term})
                    .toArray(Term[][]::new),
                phrase.getPositions(),
                phrase.getSlop());
        case MultiPhraseQuery phrase ->
            addPhrase(phrase.getTermArrays(), phrase.getPositions(), phrase.getSlop());
        default -> clause.query().visit(new LeafVisitor());
      }
    }
  }

  /** Returns whether some clause can be matched only by {@link MatchFinder}. */
  boolean needsLucene() {
    return needsLucene;
  }

  int getLabelCount() {
    return terms.size() + patterns.size();
  }

  @Nullable Label findTerm(char[] characters, int length) {
    return terms.get(characters, 0, length);
  }

  List<TermPattern> getPatterns() {
    return patterns;
  }

  /** Returns, for each phrase, the terms that may be at each of its consecutive positions. */
  List<List<Set<Label>>> getPhrases() {
    return phrases;
  }

  private Label addTerm(Term term, boolean matchesAlone) {
    needsLucene |= term.bytes().length >= Automata.MAX_STRING_UNION_TERM_LENGTH;
    String text = term.text();
    Label label = terms.get(text);
    if (label == null) {
      label = new Label(getLabelCount(), term.bytes(), matchesAlone);
      terms.put(text, label);
    }
    return label;
  }

  /** A phrase adds no match if all of its terms match alone. */
  private void addPhrase(Term[][] elements, int[] positions, int slop) {
    if (elements.length == 0 || !fieldMatcher.test(elements[0][0].field())) {
      return;
    }
    List<Set<Label>> phrase = new ArrayList<>();
    boolean isRedundant = true;
    boolean isConsecutive = slop == 0;
    for (int i = 0; i < elements.length; i++) {
      isConsecutive &= positions[i] == positions[0] + i;
      phrase.add(new HashSet<>());
      for (Term term : elements[i]) {
        Label label = addTerm(term, false);
        isRedundant &= label.matchesAlone;
        phrase.getLast().add(label);
      }
    }
    if (!isRedundant) {
      needsLucene |= !isConsecutive;
      phrases.add(phrase);
    }
  }

  /** Receives patterns, and the terms of spans. */
  private final class LeafVisitor extends QueryVisitor {
    @Override
    public boolean acceptField(String field) {
      return fieldMatcher.test(field);
    }

    @Override
    public void consumeTerms(Query query, Term... spanTerms) {
      for (Term term : spanTerms) {
        Label label = addTerm(term, false);
        needsLucene |= !label.matchesAlone;
      }
    }

    @Override
    public void consumeTermsMatching(
        Query query, String field, Supplier<ByteRunAutomaton> automaton) {
      Label label = new Label(getLabelCount(), new BytesRef(query.toString()), true);
      if (query instanceof FuzzyQuery fuzzy && EditDistance.isSupported(fuzzy)) {
        patterns.add(new TermPattern(label, new EditDistance(fuzzy)::matchesTerm));
      } else {
        ByteRunAutomaton matcher = automaton.get();
        patterns.add(
            new TermPattern(label, term -> matcher.run(term.bytes, term.offset, term.length)));
      }
    }
  }
}
