package io.cedarline.search.completion;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The best completions so far, one for each document. One thread owns an instance. */
final class BestCompletions implements CompletionCollector {
  private final int size;
  private final boolean skipsDuplicates;
  private final NavigableSet<Completion> best = new TreeSet<>(Completion.BEST_FIRST);
  private final Map<Object, Completion> byIdentity = new HashMap<>();

  /** With {@code skipsDuplicates}, it keeps one for each text instead, as below feature level 4. */
  BestCompletions(int size, boolean skipsDuplicates) {
    this.size = size;
    this.skipsDuplicates = skipsDuplicates;
  }

  @Override
  public boolean isCompetitive(float score) {
    return best.size() < size || score > best.last().score();
  }

  @Override
  public void addCompletion(Completion completion) {
    Completion previous = byIdentity.get(getIdentity(completion));
    if (previous != null) {
      if (Completion.BEST_FIRST.compare(previous, completion) <= 0) {
        return;
      }
      best.remove(previous);
    }
    byIdentity.put(getIdentity(completion), completion);
    best.add(completion);
    if (best.size() > size) {
      byIdentity.remove(getIdentity(best.removeLast()));
    }
  }

  private Object getIdentity(Completion completion) {
    return skipsDuplicates ? completion.text() : completion.document();
  }

  List<Completion> toList() {
    return List.copyOf(best);
  }
}
