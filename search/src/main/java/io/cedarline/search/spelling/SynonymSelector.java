package io.cedarline.search.spelling;

import io.cedarline.search.spelling.SpellingCounts.Token;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the tokens of a text without its synonyms. Where a rule has replaced the typed words, the
 * first replacement stands for them. One thread owns an instance.
 */
final class SynonymSelector {
  private record Entry(Token token, boolean isSynonym) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<Token> words = new ArrayList<>();

  /** Where the latest path of synonyms ends, in the graph and in the text. */
  private int pathEndPosition = -1;

  private int pathEndOffset;

  void addWord(Token word) {
    words.add(word);
    entries.add(new Entry(word, false));
  }

  int getWordCount() {
    return words.size();
  }

  /** Ignores a synonym that is on another path than the first one through the same text. */
  void addSynonym(Token synonym, int position, int positionLength) {
    if (position == pathEndPosition || synonym.offset() >= pathEndOffset) {
      entries.add(new Entry(synonym, true));
      pathEndPosition = position + positionLength;
      pathEndOffset = synonym.offset() + synonym.length();
    }
  }

  List<Token> selectTokens() {
    return entries.stream()
        .filter(entry -> !entry.isSynonym() || !overlapsWord(entry.token()))
        .map(Entry::token)
        .toList();
  }

  private boolean overlapsWord(Token synonym) {
    return words.stream()
        .anyMatch(
            word ->
                word.offset() < synonym.offset() + synonym.length()
                    && synonym.offset() < word.offset() + word.length());
  }
}
