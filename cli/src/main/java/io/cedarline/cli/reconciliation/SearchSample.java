package io.cedarline.cli.reconciliation;

import io.cedarline.cli.workload.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evaluates a sample of searches exhaustively, in one pass over the catalog. Thread-safe. */
public final class SearchSample implements CatalogObserver {
  private final ShardLayout layout;
  private final List<SearchCheck> checks;
  private final Map<String, List<SearchCheck>> checksByFirstTerm = new HashMap<>();
  private final List<SearchCheck> checksWithoutTerms = new ArrayList<>();
  private final TitleStatistics statistics;

  public SearchSample(List<SearchAnswer> answers, ShardLayout layout) {
    this.layout = layout;
    checks = answers.stream().map(SearchCheck::new).toList();
    for (SearchCheck check : checks) {
      if (check.getSearch().kind().matchesTitle()) {
        String firstTerm = check.getSearch().terms().getFirst();
        checksByFirstTerm.computeIfAbsent(firstTerm, _ -> new ArrayList<>()).add(check);
      } else {
        checksWithoutTerms.add(check);
      }
    }
    List<String> terms =
        answers.stream().flatMap(answer -> answer.search().terms().stream()).toList();
    statistics = new TitleStatistics(layout.shardCount(), terms);
  }

  @Override
  public void observeVersion(String id, Listing listing, boolean isCurrent) {
    List<String> words = listing.splitTitle();
    int shard = layout.router().applyAsInt(id);
    statistics.addTitle(shard, words, isCurrent);
    if (!isCurrent) {
      return;
    }
    checksWithoutTerms.forEach(check -> check.offerListing(id, listing, words, shard));
    words.stream()
        .distinct()
        .flatMap(word -> checksByFirstTerm.getOrDefault(word, List.of()).stream())
        .forEach(check -> check.offerListing(id, listing, words, shard));
  }

  /** Call it after the replay. {@code documentCount} is the server's count for the whole index. */
  public void checkAnswers(long documentCount, Findings findings) {
    if (documentCount != getListingCount()) {
      findings.add(
          Findings.SEARCHES,
          Defect.WRONG_CONTENT,
          "the index has %d documents, expected %d".formatted(documentCount, getListingCount()));
    }
    for (SearchCheck check : checks) {
      List<String> problems = new ArrayList<>();
      check.checkAnswer(layout.wasSplit() ? null : statistics, problems::add);
      if (!problems.isEmpty()) {
        findings.add(
            Findings.SEARCHES,
            Defect.WRONG_CONTENT,
            problems.getFirst() + ", for " + check.getSearch().toJson());
      }
    }
  }

  long getListingCount() {
    return statistics.getCurrentCount();
  }

  int getSearchCount() {
    return checks.size();
  }
}
