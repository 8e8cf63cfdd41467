package io.cedarline.search.matching;

import io.cedarline.search.execution.Hit;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells how the result of one search follows from a change. The thread of its {@link
 * SearchCompiler} owns it.
 */
public final class CompiledSearch {
  /** Which matching documents the result depends on, besides counting them. */
  enum Scope {
    NO_MATCHES,
    /** The hits, which are the first matches and depend on nothing but their own documents. */
    FIRST_PAGE,
    /** The matches up to the last hit. */
    LEADING_MATCHES,
    ALL_MATCHES
  }

  /**
   * What a change does to a result.
   *
   * @param isUnknown whether the search must run again, in which case nothing else is valid
   * @param minCountChange a lower bound of the change of the number of matches
   * @param removesHit whether the document must leave the hits, if it is among them
   * @param newHit the document's new hit, if it sorts at or before the boundary
   */
  public record Effect(
      boolean isUnknown,
      int minCountChange,
      boolean isCountExact,
      boolean removesHit,
      @Nullable Hit newHit) {
    public static final Effect NONE = new Effect(false, 0, true, false, null);
    static final Effect UNKNOWN = new Effect(true, 0, false, false, null);
  }

  /** The documents that aggregations collect, and the fields that they read. */
  record Aggregated(Condition condition, List<String> fields) {
    boolean isAffectedBy(@Nullable AnalyzedDocument before, @Nullable AnalyzedDocument after) {
      float oldScore = before == null ? Condition.NO_MATCH : condition.evaluate(before);
      float newScore = after == null ? Condition.NO_MATCH : condition.evaluate(after);
      if (before != null && after != null && oldScore >= 0 && newScore >= 0) {
        return !fields.stream()
            .allMatch(field -> FieldComparison.haveEqualDocValues(before, after, field));
      }
      return oldScore != Condition.NO_MATCH || newScore != Condition.NO_MATCH;
    }
  }

  private final Condition condition;
  private final @Nullable Aggregated aggregated;
  private final DocumentSort sort;
  private final boolean isScored;
  private final Scope scope;
  private final List<String> fields;
  private final long heapBytes;

  CompiledSearch(
      Condition condition,
      @Nullable Aggregated aggregated,
      DocumentSort sort,
      boolean isScored,
      Scope scope,
      List<String> fields,
      long heapBytes) {
    this.condition = condition;
    this.aggregated = aggregated;
    this.sort = sort;
    this.isScored = isScored;
    this.scope = scope;
    this.fields = fields;
    this.heapBytes = heapBytes;
  }

  /** Returns a condition that matches each document on which the result depends. */
  public Condition getCondition() {
    return aggregated == null ? condition : aggregated.condition;
  }

  /** Returns the sorted names of the fields for which documents must be analysed. */
  public List<String> getFields() {
    return fields;
  }

  public Comparator<Hit> getOrder() {
    return sort.getOrder();
  }

  /** Returns whether effects can change the hits. Those of other searches stay as they are. */
  public boolean isFirstPage() {
    return scope == Scope.FIRST_PAGE;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** The result holds every match up to {@code boundary}, or every match if that is null. */
  public Effect computeEffect(DocumentChange change, @Nullable Hit boundary) {
    AnalyzedDocument before = change.before();
    AnalyzedDocument after = change.after();
    if (aggregated != null && aggregated.isAffectedBy(before, after)) {
      return Effect.UNKNOWN;
    }
    float oldScore = before == null ? Condition.NO_MATCH : condition.evaluate(before);
    float newScore = after == null ? Condition.NO_MATCH : condition.evaluate(after);
    if (oldScore < 0 && newScore < 0) {
      return Effect.NONE;
    }
    boolean mayHaveMatched = oldScore != Condition.NO_MATCH;
    int minCountChange = (newScore >= 0 ? 1 : 0) - (mayHaveMatched ? 1 : 0);
    boolean isExact = !Float.isNaN(oldScore) && !Float.isNaN(newScore);
    if (scope == Scope.NO_MATCHES) {
      return new Effect(false, minCountChange, isExact, false, null);
    }
    if (scope == Scope.ALL_MATCHES || (isScored && !isExact)) {
      return Effect.UNKNOWN;
    }
    Hit newHit = findHit(change, after, newScore, boundary);
    boolean isUnknown =
        scope == Scope.FIRST_PAGE
            ? newHit != null && Float.isNaN(newScore)
            : newHit != null || findHit(change, before, oldScore, boundary) != null;
    return isUnknown
        ? Effect.UNKNOWN
        : new Effect(false, minCountChange, isExact, mayHaveMatched, newHit);
  }

  private @Nullable Hit findHit(
      DocumentChange change,
      @Nullable AnalyzedDocument document,
      float score,
      @Nullable Hit boundary) {
    if (document == null || score < 0) {
      return null;
    }
    Hit hit = sort.createHit(change, document, score);
    return boundary == null || sort.getOrder().compare(hit, boundary) <= 0 ? hit : null;
  }
}
