package io.cedarline.search.matching;

import io.cedarline.search.column.ValuePredicate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.util.BytesRef;

/**
 * The terms under which saved queries are indexed. A key is an ascending list of term hashes, and
 * each match of a query has all hashes of one of its keys.
 *
 * <p>A term holds the hashes of a key, whose top bits are set, a zero byte, and the encoded query
 * unless that is in doc values. The term dictionary is then a trie of keys, in which equal queries
 * share a term. See journal/percolator.md.
 */
final class QueryKeys {
  static final int MAX_HASH_COUNT = 8;

  /** A query may have this many keys, or one for each of its terms. */
  private static final int MIN_KEY_LIMIT = 16;

  private static final int MAX_INLINE_BYTES = 512;
  private static final int MAX_TOTAL_INLINE_BYTES = 2048;

  private QueryKeys() {}

  static List<int[]> listKeys(Condition condition) {
    List<int[]> sets = new ArrayList<>(listRequiredHashes(condition));
    sets.sort(Comparator.comparingInt(set -> set.length));
    int keyLimit = Math.max(MIN_KEY_LIMIT, sets.stream().mapToInt(set -> set.length).sum());
    List<int[]> keys = List.of(new int[0]);
    for (int[] set : sets.subList(0, Math.min(sets.size(), MAX_HASH_COUNT))) {
      if ((long) keys.size() * set.length > keyLimit) {
        break;
      }
      List<int[]> extended = new ArrayList<>();
      for (int[] key : keys) {
        for (int hash : set) {
          extended.add(insertHash(key, markHash(hash)));
        }
      }
      keys = extended;
    }
    return keys;
  }

  private static int[] insertHash(int[] key, int hash) {
    if (Arrays.binarySearch(key, hash) >= 0) {
      return key;
    }
    int[] extended = Arrays.copyOf(key, key.length + 1);
    extended[key.length] = hash;
    Arrays.sort(extended);
    return extended;
  }

  /** Like {@link Condition#listRequiredTerms}, but a listed number also counts as a term. */
  static List<int[]> listRequiredHashes(Condition condition) {
    return replaceNumbersWithTerms(condition).listRequiredTerms();
  }

  private static Condition replaceNumbersWithTerms(Condition condition) {
    if (condition instanceof Conditions.AnyValue value && value.predicate().isValueList()) {
      LongStream numbers =
          value.predicate() instanceof ValuePredicate.AnyOf list
              ? Arrays.stream(list.getValues())
              : LongStream.of(((ValuePredicate.Range) value.predicate()).minimum());
      return new Conditions.AnyTerm(
          value.field(), numbers.mapToObj(QueryKeys::encodeNumber).toArray(byte[][]::new), 0, null);
    }
    return condition instanceof Conditions.Bool bool
        ? bool.mapClauses(QueryKeys::replaceNumbersWithTerms)
        : condition;
  }

  private static byte[] encodeNumber(long number) {
    return LongPoint.pack(number).bytes;
  }

  /** Returns the marked hashes of the terms and numbers of {@code document}, in ascending order. */
  static int[] listHashes(AnalyzedDocument document) {
    IntStream.Builder hashes = IntStream.builder();
    document.streamTermHashes().forEach(hashes);
    for (String field : document.getFields()) {
      for (long number : document.readNumbers(field)) {
        hashes.add(AnalyzedDocument.hashTerm(field, new BytesRef(encodeNumber(number))));
      }
    }
    return hashes.build().map(QueryKeys::markHash).sorted().toArray();
  }

  /** Sets the top bit, which tells a hash from the end of a key. */
  static int markHash(int hash) {
    return hash | Integer.MIN_VALUE;
  }

  static boolean canInline(int keyCount, int byteCount) {
    return byteCount <= MAX_INLINE_BYTES && (long) keyCount * byteCount <= MAX_TOTAL_INLINE_BYTES;
  }

  static BytesRef encodeTerm(int[] key, byte[] inlineQuery) {
    byte[] bytes = new byte[key.length * Integer.BYTES + 1 + inlineQuery.length];
    ByteBuffer term = ByteBuffer.wrap(bytes);
    Arrays.stream(key).forEach(term::putInt);
    term.put((byte) 0).put(inlineQuery);
    return new BytesRef(bytes);
  }
}
