package io.cedarline.search.batch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunction, rewritten so that each set of its cover is tested only against its own clauses.
 * {@code (a AND b) OR (c AND d)} with the cover {@code a, c} has the branches {@code a: b} and
 * {@code c: d}. A document matches if it matches any branch, and {@code remainder}.
 */
record Disjunction(List<Branch> branches, AndFilter remainder) {
  /** Merging more lists costs more than a scan in windows. */
  private static final int MAX_BRANCH_COUNT = 16;

  /** From this ratio, the sets of a union are filtered before they are merged. */
  private static final int MIN_CANDIDATES_PER_MATCH = 8;

  /** Matches the documents of any of {@code leads} that match {@code filter}. */
  record Branch(List<SetFilter> leads, AndFilter filter) {}

  /** Returns null unless {@code cover} is that of a clause of {@code filter} with few branches. */
  static @Nullable Disjunction split(AndFilter filter, List<SetFilter> cover) {
    Filter lead = cover.size() <= MAX_BRANCH_COUNT ? findClause(filter, cover) : null;
    if (lead == null || !allowsAnyOrder(lead)) {
      return null;
    }
    List<Branch> branches = new ArrayList<>();
    AndFilter others = removeClause(filter, lead);
    AndFilter none = filter.withClauses(List.of(), List.of());
    if (lead.isUnionOfSets()
        && filter.estimateCount() * MIN_CANDIDATES_PER_MATCH < lead.estimateCount()
        && allowsAnyOrder(others)) {
      return new Disjunction(List.of(new Branch(cover, others)), none);
    }
    return addBranches(lead, none, branches) ? new Disjunction(branches, others) : null;
  }

  /** Returns whether any branch rejects documents of its lead. */
  boolean hasBranchFilters() {
    return branches.stream().anyMatch(branch -> !branch.filter.isEmpty());
  }

  private static @Nullable Filter findClause(AndFilter filter, List<SetFilter> cover) {
    for (Filter clause : filter.getRequired()) {
      if (clause.findCover().equals(cover)) {
        return clause;
      }
    }
    return null;
  }

  /** Branches share clauses, so a clause may get the same range of documents several times. */
  private static boolean allowsAnyOrder(Filter filter) {
    return switch (filter) {
      case AndFilter conjunction ->
          allowAnyOrder(conjunction.getRequired()) && allowAnyOrder(conjunction.getExcluded());
      case OrFilter union -> allowAnyOrder(union.filters());
      case SetFilter _, LazyTermsFilter _, ColumnFilter _, PhraseFilter _ -> true;
      case NestedFilter _, ScorerFilter _ -> false;
    };
  }

  private static boolean allowAnyOrder(List<Filter> filters) {
    return filters.stream().allMatch(Disjunction::allowsAnyOrder);
  }

  /** Adds the branches of {@code clause AND context}. Returns false if it cannot be split. */
  private static boolean addBranches(Filter clause, AndFilter context, List<Branch> branches) {
    if (clause.isUnionOfSets()) {
      branches.add(new Branch(clause.findCover(), context));
      return branches.size() <= MAX_BRANCH_COUNT;
    }
    return switch (clause) {
      case OrFilter union when union.minimumCount() == 1 ->
          union.filters().stream().allMatch(child -> addBranches(child, context, branches));
      case AndFilter conjunction -> {
        Filter lead = findClause(conjunction, conjunction.findCover());
        yield lead != null
            && addBranches(lead, removeClause(conjunction, lead).intersect(context), branches);
      }
      default -> false;
    };
  }

  private static AndFilter removeClause(AndFilter filter, Filter clause) {
    List<Filter> required = new ArrayList<>(filter.getRequired());
    required.remove(clause);
    return filter.withClauses(required, filter.getExcluded());
  }
}
