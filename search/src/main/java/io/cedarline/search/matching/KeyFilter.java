package io.cedarline.search.matching;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * A Bloom filter of the {@linkplain QueryKeys keys} of one segment, of their prefixes and of their
 * single hashes. Immutable.
 */
final class KeyFilter {
  /** The fingerprint of the empty prefix. */
  static final long ROOT = 1;

  private static final long SINGLE_HASH_SEED = 2;
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int END_OF_KEY = 0;
  private static final int MAX_WORDS_PER_DOCUMENT = 4;

  /**
   * Memoizes a pure function of a segment, while the segment is reachable and the heap has room.
   */
  private static final Cache<IndexReader.CacheKey, Map<String, KeyFilter>> INSTANCES =
      Caffeine.newBuilder().weakKeys().softValues().executor(Runnable::run).build();

  private final long[] words;

  private KeyFilter(LeafReader segment, String field) {
    try {
      Terms allTerms = Terms.getTerms(segment, field);
      words =
          new long
              [Math.toIntExact(
                  Math.clamp(
                      allTerms.size(), 1L, (long) MAX_WORDS_PER_DOCUMENT * segment.maxDoc()))];
      TermsEnum terms = allTerms.iterator();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        addKey(term);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static KeyFilter getFilter(LeafReader segment, String field) {
    return INSTANCES
        .get(segment.getCoreCacheHelper().getKey(), _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(field, _ -> new KeyFilter(segment, field));
  }

  private void addKey(BytesRef term) {
    long prefix = ROOT;
    for (int index = 0; QueryKeys.hasHash(term, index); index++) {
      int hash = QueryKeys.readHash(term, index);
      prefix = extendPrefix(prefix, hash);
      addFingerprint(prefix);
      addFingerprint(extendPrefix(SINGLE_HASH_SEED, hash));
    }
    addFingerprint(extendPrefix(prefix, END_OF_KEY));
  }

  /**
   * Returns the fingerprint of the prefix with the fingerprint {@code prefix}, and then {@code
   * hash}.
   */
  static long extendPrefix(long prefix, int hash) {
    return HASHER.hashLongLongToLong(prefix, hash);
  }

  private void addFingerprint(long fingerprint) {
    words[selectWord(fingerprint)] |= selectBits(fingerprint);
  }

  boolean mayHavePrefix(long prefix) {
    return (selectBits(prefix) & ~words[selectWord(prefix)]) == 0;
  }

  boolean mayHaveKey(long prefix) {
    return mayHavePrefix(extendPrefix(prefix, END_OF_KEY));
  }

  boolean mayHaveHash(int hash) {
    return mayHavePrefix(extendPrefix(SINGLE_HASH_SEED, hash));
  }

  private int selectWord(long fingerprint) {
    return (int) Math.unsignedMultiplyHigh(fingerprint, words.length);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long selectBits(long fingerprint) {
    return (1L << fingerprint)
        | (1L << (fingerprint >>> 6))
        | (1L << (fingerprint >>> 12))
        | (1L << (fingerprint >>> 18));
  }
}
