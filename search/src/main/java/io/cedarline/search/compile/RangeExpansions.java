package io.cedarline.search.compile;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;

/**
 * The terms to which a search has expanded a query for the documents in {@code ranges}. It maps to
 * JSON.
 */
public record RangeExpansions(List<HashRange> ranges, List<Entry> entries) {
  /** The expansions of a query without fuzzy terms and phrase prefixes. */
  public static final List<RangeExpansions> NONE =
      List.of(new RangeExpansions(List.of(HashRange.ALL), List.of()));

  private static final Codec<RangeExpansions[]> CODEC = Codec.ofJson(RangeExpansions[].class);

  /** {@code encodedTerms} are in Base64, in the order of the terms. */
  public record Entry(TermExpansion expansion, List<String> encodedTerms) {
    private static Entry of(TermExpansion expansion, Collection<BytesRef> terms) {
      return new Entry(expansion, terms.stream().map(TermExpansion::encodeTerm).toList());
    }

    private List<BytesRef> decodeTerms() {
      return encodedTerms.stream().map(TermExpansion::decodeTerm).toList();
    }
  }

  /** {@code reader} has the documents of one shard, which are those in {@code range}. */
  public static RangeExpansions readExpansions(
      Set<TermExpansion> expansions, IndexReader reader, HashRange range) {
    IndexSearcher searcher = new IndexSearcher(reader);
    return new RangeExpansions(
        List.of(range),
        expansions.stream()
            .map(expansion -> Entry.of(expansion, expansion.readTerms(searcher)))
            .toList());
  }

  /**
   * Returns the union of {@code parts} if it is within every limit, because a range then lacks only
   * terms that its documents do not have. Otherwise each range keeps its own terms.
   */
  public static List<RangeExpansions> mergeParts(List<RangeExpansions> parts) {
    Map<TermExpansion, SortedSet<BytesRef>> union = new LinkedHashMap<>();
    parts.stream()
        .flatMap(part -> part.entries.stream())
        .forEach(
            entry ->
                union
                    .computeIfAbsent(entry.expansion, _ -> new TreeSet<>())
                    .addAll(entry.decodeTerms()));
    Map<TermExpansion, Integer> termCounts = new HashMap<>();
    union.forEach(
        (expansion, terms) ->
            termCounts.merge(expansion.computeLimitGroup(), terms.size(), Integer::sum));
    if (union.values().stream().mapToInt(Set::size).sum() > IndexSearcher.getMaxClauseCount()
        || termCounts.entrySet().stream()
            .anyMatch(each -> each.getValue() > each.getKey().maxCount())) {
      return parts;
    }
    return List.of(
        new RangeExpansions(
            List.of(HashRange.ALL),
            union.entrySet().stream()
                .map(each -> Entry.of(each.getKey(), each.getValue()))
                .toList()));
  }

  public static byte[] encodeParts(List<RangeExpansions> parts) {
    return CODEC.encode(parts.toArray(RangeExpansions[]::new));
  }

  public static List<RangeExpansions> decodeParts(byte[] bytes) {
    return List.of(CODEC.decode(bytes));
  }

  /** An expansion without an entry cannot affect the matches, and gets no terms. */
  TermExpansion.Resolver createResolver() {
    Map<TermExpansion, List<BytesRef>> termsByExpansion =
        entries.stream().collect(Collectors.toMap(Entry::expansion, Entry::decodeTerms));
    return expansion -> termsByExpansion.getOrDefault(expansion, List.of());
  }
}
