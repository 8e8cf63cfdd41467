package io.cedarline.search.highlight;

import java.text.BreakIterator;
import org.apache.lucene.search.uhighlight.Passage;

/**
 * Chooses the fragment around a match: as many whole sentences as fit into the fragment size, or
 * else a part of one sentence that ends at words. No fragment spans two values. One thread owns an
 * instance.
 */
final class FragmentBounds {
  private final boolean keepsWholeValues;
  private final int maxLength;
  private final BreakIterator units;
  private final BreakIterator words;
  private String text = "";

  /** The value that the iterators are set to. All offsets below are relative to its start. */
  private int valueStart;

  private int valueLength;
  private int sentencesEnd;
  private int fragmentEnd;

  FragmentBounds(HighlightOptions options, boolean keepsWholeValues) {
    this.keepsWholeValues = keepsWholeValues;
    maxLength = options.splitsAtWords() ? 0 : options.fragmentSize();
    words = BreakIterator.getWordInstance(options.locale());
    units = options.splitsAtWords() ? words : BreakIterator.getSentenceInstance(options.locale());
  }

  void setText(String newText) {
    text = newText;
    valueStart = 0;
    valueLength = -1;
  }

  /** Returns the fragment that holds {@code textOffset}, which lies after the previous fragment. */
  Passage createPassage(int textOffset) {
    if (textOffset >= valueStart + valueLength) {
      selectValue(text.lastIndexOf(MatchFinder.VALUE_SEPARATOR, textOffset - 1) + 1);
    }
    int offset = textOffset - valueStart;
    if (keepsWholeValues || offset >= valueLength) {
      return createValuePassage(0, valueLength);
    }
    int start = offset + 1 < sentencesEnd ? fragmentEnd : selectSentences(offset);
    fragmentEnd = sentencesEnd;
    if (maxLength > 0 && fragmentEnd - start > maxLength) {
      int position = offset + 1;
      if (position - maxLength > start) {
        start = Math.max(start, words.preceding(position - maxLength));
      }
      int limit = Math.max(position, start + maxLength);
      if (limit < sentencesEnd) {
        fragmentEnd = Math.min(sentencesEnd, words.following(limit));
      }
    }
    return createValuePassage(start, fragmentEnd);
  }

  /** Sets {@link #sentencesEnd}, and returns the start of the sentence at {@code offset}. */
  private int selectSentences(int offset) {
    int start = units.preceding(offset + 1);
    sentencesEnd = units.following(offset);
    while (sentencesEnd - start < maxLength && sentencesEnd < valueLength) {
      int next = units.following(sentencesEnd);
      if (next - start > maxLength) {
        break;
      }
      sentencesEnd = next;
    }
    return start;
  }

  /** Returns the first value that is not empty, up to the first word boundary after the length. */
  Passage createOpening(int length) {
    int start = 0;
    while (start < text.length() && text.charAt(start) == MatchFinder.VALUE_SEPARATOR) {
      start++;
    }
    selectValue(start);
    return createValuePassage(0, length < valueLength ? words.following(length) : valueLength);
  }

  private void selectValue(int start) {
    int separator = text.indexOf(MatchFinder.VALUE_SEPARATOR, start);
    String value = text.substring(start, separator < 0 ? text.length() : separator);
    valueStart = start;
    valueLength = value.length();
    sentencesEnd = 0;
    units.setText(value);
    words.setText(value);
  }

  private Passage createValuePassage(int start, int end) {
    Passage passage = new Passage();
    passage.setStartOffset(valueStart + start);
    passage.setEndOffset(valueStart + end);
    return passage;
  }
}
