package io.cedarline.search.matching;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds, among many queries, the few that a document can match. One thread owns an instance.
 *
 * <p>Each query is listed under its rarest set of required terms. Beside it are 16-bit fingerprints
 * of up to four other required terms, and one {@link RequiredRange}, so a list rejects most queries
 * without reading their objects.
 */
public final class QueryMatcher<T> {
  private static final int COUNTER_COUNT = 1 << 14;
  private static final int MAX_RANGE_FIELD_COUNT = Byte.MAX_VALUE;
  private static final byte NO_RANGE = -1;

  /** A {@link QueryList} of one query, its slot in the map, and the registration's entries. */
  private static final int BYTES_PER_LISTED_TERM = 192;

  /** Stands for a term that every document has. */
  private static final int UNIVERSAL_HASH = 0;

  /** A query in the matcher. */
  public static final class Registration<T> {
    private final T value;
    private final int[] termHashes;

    /** The query's index in the list of each of {@code termHashes}, which are sorted. */
    private final int[] listIndexes;

    private long lastDocumentNumber;

    private Registration(T value, int[] termHashes) {
      this.value = value;
      this.termHashes = termHashes;
      listIndexes = new int[termHashes.length];
    }

    /** Counts each of its lists whole, because the other queries in one may be removed. */
    public long estimateHeapBytes() {
      return (long) BYTES_PER_LISTED_TERM * termHashes.length;
    }
  }

  private static final class QueryList<T> {
    final List<Registration<T>> registrations = new ArrayList<>(1);
    long[] fingerprints = new long[1];
    byte[] rangeFieldIndexes = new byte[1];

    /** The minimum and maximum of each query. */
    long[] bounds = new long[2];

    int size;
  }

  private final IntObjectHashMap<QueryList<T>> listsByTermHash = new IntObjectHashMap<>();

  /** How many documents had a term, by the low bits of its hash. */
  private final long[] documentCounts = new long[COUNTER_COUNT];

  /** The fingerprints of the current document's terms. */
  private final boolean[] isFingerprintPresent = new boolean[1 << Character.SIZE];

  private final List<String> rangeFields = new ArrayList<>();

  /** The values of each of {@link #rangeFields} in both versions, once they have been read. */
  private final long[] @Nullable [] rangeValues = new long[MAX_RANGE_FIELD_COUNT][];

  private long documentNumber;

  public Registration<T> addQuery(Condition condition, T value) {
    List<int[]> requiredTerms = condition.listRequiredTerms();
    List<int[]> sortedTerms = new ArrayList<>(requiredTerms);
    sortedTerms.sort(Comparator.comparingLong(this::estimateCost));
    int[] rarestTerms =
        sortedTerms.isEmpty() ? new int[] {UNIVERSAL_HASH} : sortedTerms.removeFirst();
    long fingerprints = 0;
    for (int[] terms : sortedTerms.reversed()) {
      // The rarest term ends in the lowest bits, and the most frequent ones are shifted out.
      fingerprints =
          terms.length == 1
              ? (fingerprints << Character.SIZE) | computeFingerprint(terms[0])
              : fingerprints;
    }
    RequiredRange range = RequiredRange.findRange(condition);
    Registration<T> registration =
        new Registration<>(value, Arrays.stream(rarestTerms).sorted().distinct().toArray());
    for (int i = 0; i < registration.termHashes.length; i++) {
      QueryList<T> list = listsByTermHash.get(registration.termHashes[i]);
      if (list == null) {
        list = new QueryList<>();
        listsByTermHash.put(registration.termHashes[i], list);
      }
      registration.listIndexes[i] = list.size;
      list.registrations.add(registration);
      list.fingerprints = ArrayUtil.grow(list.fingerprints, list.size + 1);
      list.rangeFieldIndexes = ArrayUtil.grow(list.rangeFieldIndexes, list.size + 1);
      list.bounds = ArrayUtil.grow(list.bounds, 2 * (list.size + 1));
      list.rangeFieldIndexes[list.size] = range == null ? NO_RANGE : addRangeField(range.field());
      if (range != null) {
        list.bounds[2 * list.size] = range.minimum();
        list.bounds[2 * list.size + 1] = range.maximum();
      }
      list.fingerprints[list.size++] = fingerprints;
    }
    return registration;
  }

  private byte addRangeField(String field) {
    if (!rangeFields.contains(field) && rangeFields.size() < MAX_RANGE_FIELD_COUNT) {
      rangeFields.add(field);
    }
    return rangeFields.contains(field) ? (byte) rangeFields.indexOf(field) : NO_RANGE;
  }

  private static int computeFingerprint(int termHash) {
    return termHash >>> Character.SIZE;
  }

  /** Before any document is known, the lengths of the lists keep queries off a shared filter. */
  private long estimateCost(int[] termHashes) {
    long cost = 0;
    for (int hash : termHashes) {
      QueryList<T> list = listsByTermHash.get(hash);
      cost += documentCounts[hash & (COUNTER_COUNT - 1)] + (list == null ? 0 : list.size);
    }
    return cost;
  }

  /** Returns bits that the signature of each match of {@link Condition#listRequiredTerms} has. */
  public static long computeSignature(List<int[]> requiredTerms) {
    long signature = 0;
    for (int[] terms : requiredTerms) {
      signature |= terms.length == 1 ? computeSignature(terms) : 0;
    }
    return signature;
  }

  /** Returns the signature of a document. */
  public static long computeSignature(int[] termHashes) {
    long signature = 0;
    for (int hash : termHashes) {
      signature |= (1L << (hash >>> 26)) | (1L << ((hash >>> 20) & 63));
    }
    return signature;
  }

  /** Call it at most once for each registration, and not during {@link #findCandidates}. */
  public void removeQuery(Registration<T> registration) {
    for (int i = 0; i < registration.termHashes.length; i++) {
      int hash = registration.termHashes[i];
      int index = registration.listIndexes[i];
      QueryList<T> list = listsByTermHash.get(hash);
      Registration<T> last = list.registrations.remove(--list.size);
      if (index < list.size) {
        list.registrations.set(index, last);
        list.fingerprints[index] = list.fingerprints[list.size];
        list.rangeFieldIndexes[index] = list.rangeFieldIndexes[list.size];
        System.arraycopy(list.bounds, 2 * list.size, list.bounds, 2 * index, 2);
        last.listIndexes[Arrays.binarySearch(last.termHashes, hash)] = index;
      } else if (list.size == 0) {
        listsByTermHash.remove(hash);
      }
    }
  }

  /**
   * Passes to {@code consumer}, once each, at least the values of all queries that a version of a
   * change can match. {@code termHashes} has the terms of both. {@code versions} yields null if
   * their doc values are not known.
   */
  public void findCandidates(
      int[] termHashes, Supplier<@Nullable DocumentChange> versions, Consumer<T> consumer) {
    documentNumber++;
    Arrays.fill(rangeValues, 0, rangeFields.size(), null);

    for (int hash : termHashes) {

      documentCounts[hash & (COUNTER_COUNT - 1)]++;
      isFingerprintPresent[computeFingerprint(hash)] = true;
    }
    scanList(UNIVERSAL_HASH, versions, consumer);
    for (int hash : termHashes) {
      scanList(hash, versions, consumer);
    }
    for (int hash : termHashes) {
      isFingerprintPresent[computeFingerprint(hash)] = false;
    }
  }

  private boolean areAllPresent(long fingerprints) {
    for (long rest = fingerprints; rest != 0; rest >>>= Character.SIZE) {
      if (!isFingerprintPresent[(char) rest]) {
        return false;
      }
    }
    return true;
  }

  private boolean mayBeInRange(
      QueryList<T> list, int index, Supplier<@Nullable DocumentChange> versions) {
    int fieldIndex = list.rangeFieldIndexes[index];
    if (fieldIndex == NO_RANGE) {
      return true;
    }
    long[] values = rangeValues[fieldIndex];
    if (values == null) {
      DocumentChange change = versions.get();
      if (change == null) {
        return true;
      }
      values = change.readNumbers(rangeFields.get(fieldIndex));
      rangeValues[fieldIndex] = values;
    }
    for (long value : values) {
      if (value >= list.bounds[2 * index] && value <= list.bounds[2 * index + 1]) {
        return true;
      }
    }
    return false;
  }

  private void scanList(
      int termHash, Supplier<@Nullable DocumentChange> versions, Consumer<T> consumer) {
    QueryList<T> list = listsByTermHash.get(termHash);
    if (list == null) {
      return;
    }
    for (int i = 0; i < list.size; i++) {
      if (areAllPresent(list.fingerprints[i]) && mayBeInRange(list, i, versions)) {
        Registration<T> registration = list.registrations.get(i);
        if (registration.lastDocumentNumber != documentNumber) {
          registration.lastDocumentNumber = documentNumber;
          consumer.accept(registration.value);
        }
      }
    }
  }
}
