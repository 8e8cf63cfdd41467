package io.cedarline.search.spelling;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The answer to a {@link SpellingRequest}, of one node or of several. It maps to JSON.
 *
 * @param indexName of the first answer
 * @param occurrenceCount of all terms of the request's field
 * @param gramSize the number of words in the text's longest shingle, or 1
 * @param termCounts the occurrences of the counted terms that exist
 */
public record SpellingCounts(
    String indexName,
    long documentCount,
    long occurrenceCount,
    int gramSize,
    List<Word> words,
    Map<String, Long> termCounts) {
  public record Token(String text, int offset, int length) {}

  /** A token, and its neighbors from each generator. */
  public record Word(Token token, List<Neighbors> neighbors) {}

  /** The terms near a word, which is itself in {@code wordFrequency} documents. */
  public record Neighbors(long wordFrequency, List<Candidate> candidates) {
    private Neighbors addNeighbors(Neighbors other, int maxCount) {
      Map<String, Candidate> byText = new TreeMap<>();
      Stream.concat(candidates.stream(), other.candidates.stream())
          .forEach(candidate -> byText.merge(candidate.text, candidate, Candidate::addCounts));
      return new Neighbors(
          wordFrequency + other.wordFrequency,
          byText.values().stream()
              .sorted(Comparator.comparingDouble(Candidate::score).reversed())
              .limit(maxCount)
              .toList());
    }
  }

  /** A term whose similarity to a word is {@code score}. */
  public record Candidate(String text, float score, long documentFrequency, long occurrenceCount) {
    Candidate withScore(float newScore) {
      return new Candidate(text, newScore, documentFrequency, occurrenceCount);
    }

    private Candidate addCounts(Candidate other) {
      return new Candidate(
          text,
          score,
          documentFrequency + other.documentFrequency,
          occurrenceCount + other.occurrenceCount);
    }
  }

  /**
   * During an update of the synonyms or the search analyzer, the nodes of one index can analyze the
   * text differently. If they did, returns {@code request} with the tokens of one of them.
   */
  public static Optional<SpellingRequest> findRetry(SpellingRequest request, List<byte[]> answers) {
    Map<String, List<Token>> tokensByIndex = new HashMap<>();
    for (byte[] answer : answers) {
      SpellingCounts counts = decodeAnswer(answer);
      List<Token> first = tokensByIndex.putIfAbsent(counts.indexName, counts.listTokens());
      if (first != null && !first.equals(counts.listTokens())) {
        return Optional.of(request.withTokens(first));
      }
    }
    return Optional.empty();
  }

  /** Sums the nodes' {@code answers} to {@code request}. */
  public static SpellingCounts mergeAnswers(SpellingRequest request, List<byte[]> answers) {
    return answers.stream()
        .map(SpellingCounts::decodeAnswer)
        .reduce((sum, next) -> sum.addCounts(next, request))
        .orElse(new SpellingCounts("", 0, 0, 1, List.of(), Map.of()));
  }

  private static SpellingCounts decodeAnswer(byte[] answer) {
    try {
      return Json.MAPPER.readValue(answer, SpellingCounts.class);
    } catch (IOException e) {
      throw new CorruptDataException("invalid counts for a suggester", e);
    }
  }

  private List<Token> listTokens() {
    return words.stream().map(Word::token).toList();
  }

  private SpellingCounts addCounts(SpellingCounts other, SpellingRequest request) {
    if (!listTokens().equals(other.listTokens())) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "the searched shards analyze the suggestion's text differently for field ["
              + request.field()
              + "]; set [analyzer]");
    }
    List<Word> mergedWords = new ArrayList<>();
    for (int i = 0; i < words.size(); i++) {
      List<Neighbors> neighbors = new ArrayList<>();
      for (int j = 0; j < request.generators().size(); j++) {
        neighbors.add(
            words
                .get(i)
                .neighbors
                .get(j)
                .addNeighbors(
                    other.words.get(i).neighbors.get(j),
                    request.generators().get(j).inspectionCount()));
      }
      mergedWords.add(new Word(words.get(i).token, neighbors));
    }
    Map<String, Long> mergedCounts = new HashMap<>(termCounts);
    other.termCounts.forEach((term, count) -> mergedCounts.merge(term, count, Long::sum));
    return new SpellingCounts(
        indexName,
        documentCount + other.documentCount,
        occurrenceCount + other.occurrenceCount,
        Math.max(gramSize, other.gramSize),
        mergedWords,
        mergedCounts);
  }
}
