package io.cedarline.search.resident;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The resident data of the shards of one search. Each method loads what is missing, or throws
 * {@link NotResidentException}. The searching thread owns an instance.
 */
public final class ResidentView implements AutoCloseable {
  /** The most that building any structure allocates for one document of a set. */
  private static final int MAX_LOAD_BYTES_PER_DOCUMENT = 14;

  private final ResidentCache cache;
  private final List<ShardSegments> shards;
  private final MemoryBudget loadBudget;
  private final List<Segment> segments = new ArrayList<>();
  private long reservedBytes;

  private record FrequencyTiersKey(Term term) implements ResidentKey<FrequencyTiers> {
    @Override
    public long estimateBytes() {
      return term.ramBytesUsed();
    }
  }

  private record ValueTiersKey(SetKey<?> set, ValueOrder order) implements ResidentKey<ValueTiers> {
    @Override
    public long estimateBytes() {
      return set.estimateBytes();
    }
  }

  ResidentView(ResidentCache cache, List<ShardSegments> shards, MemoryBudget loadBudget) {
    this.cache = cache;
    this.shards = shards;
    this.loadBudget = loadBudget;
    for (int i = 0; i < shards.size(); i++) {
      shards.get(i).appendSegments(i, segments);
    }
  }

  public List<Segment> getSegments() {
    return segments;
  }

  /** Returns the number of documents, deleted ones included. */
  public int getMaxDoc() {
    return segments.isEmpty() ? 0 : segments.getLast().getEnd();
  }

  public FieldStatistics getStatistics(String field) throws IOException {
    long documentCount = 0;
    long tokenCount = 0;
    for (ShardSegments shard : shards) {
      FieldStatistics statistics = shard.getStatistics(field);
      documentCount += statistics.documentCount();
      tokenCount += statistics.tokenCount();
    }
    return new FieldStatistics(documentCount, tokenCount);
  }

  public PerSegment<NumericColumn> getNumbers(String field) throws IOException {
    Object[] columns = new Object[segments.size()];
    for (Segment segment : segments) {
      columns[segment.index()] = segment.columns().getNumbers(segment.reader(), field);
    }
    return new PerSegment<>(columns);
  }

  public PerSegment<TextColumn> getText(String field) throws IOException {
    Object[] columns = new Object[segments.size()];
    for (Segment segment : segments) {
      columns[segment.index()] = segment.columns().getText(segment.reader(), field);
    }
    return new PerSegment<>(columns);
  }

  /** Returns the numbers of the segment at {@code segmentIndex}, or null if they do not fit. */
  public @Nullable NumericColumn findNumbers(int segmentIndex, String field) throws IOException {
    Segment segment = segments.get(segmentIndex);
    return findResident(() -> segment.columns().getNumbers(segment.reader(), field));
  }

  /** Returns the keywords of the segment at {@code segmentIndex}, or null if they do not fit. */
  public @Nullable KeywordColumn findKeywords(int segmentIndex, String field) throws IOException {
    Segment segment = segments.get(segmentIndex);
    return findResident(() -> segment.columns().getKeywords(segment.reader(), field));
  }

  private static <C> @Nullable C findResident(IOSupplier<C> loader) throws IOException {
    try {
      return loader.get();
    } catch (NotResidentException _) {
      return null;
    }
  }

  /** Returns dictionaries that together hold every indexed term of the field, among others. */
  public Set<TermDictionary> getVocabularies(String field) throws IOException {
    Set<TermDictionary> dictionaries = new LinkedHashSet<>();
    for (Segment segment : segments) {
      dictionaries.add(segment.columns().getVocabulary(segment.reader(), field));
    }
    return dictionaries;
  }

  public PerSegment<DocumentSet> getDocuments(SetKey.TermDocuments key) throws IOException {
    return getValues(
        key,
        segment -> {
          TermsEnum term = seekTerm(segment, key.term());
          return term == null
              ? null
              : DocumentSet.collect(term.postings(null, PostingsEnum.NONE), segment.maxDoc());
        });
  }

  public PerSegment<DocumentSet> getDocuments(SetKey.AllDocuments key) throws IOException {
    return getValues(key, segment -> DocumentSet.createFull(segment.maxDoc()));
  }

  public PerSegment<Postings> getPostings(SetKey.TermPostings key) throws IOException {
    return getValues(
        key,
        segment -> {
          TermsEnum term = seekTerm(segment, key.term());
          if (term == null) {
            return null;
          }
          TextColumn column = segment.columns().getText(segment.reader(), key.term().field());
          return loadWithin(term.docFreq(), () -> Postings.load(term, segment.maxDoc(), column));
        });
  }

  /** Returns the tiers of the {@code postings} of {@code term}; a small set has none. */
  public PerSegment<FrequencyTiers> getFrequencyTiers(Term term, PerSegment<Postings> postings)
      throws IOException {
    return getValues(
        new FrequencyTiersKey(term),
        segment -> {
          Postings set = postings.get(segment);
          if (set == null || set.getCount() < Tiers.MIN_DOCUMENT_COUNT) {
            return null;
          }
          TextColumn column = segment.columns().getText(segment.reader(), term.field());
          return loadWithin(set.getCount(), () -> FrequencyTiers.build(set, column));
        });
  }

  /** Returns the tiers of the {@code sets} of {@code key}; a small set has none. */
  public PerSegment<ValueTiers> getValueTiers(
      SetKey<?> key, PerSegment<? extends DocumentSet> sets, ValueOrder order) throws IOException {
    return getValues(
        new ValueTiersKey(key, order),
        segment -> {
          DocumentSet set = sets.get(segment);
          if (set == null || set.getCount() < Tiers.MIN_DOCUMENT_COUNT) {
            return null;
          }
          NumericColumn column = segment.columns().getNumbers(segment.reader(), order.field());
          return loadWithin(set.getCount(), () -> ValueTiers.build(set, column, order));
        });
  }

  /** Returns the cached values of {@code key}, and loads those that are missing. */
  public <V extends Accountable> PerSegment<V> getValues(
      ResidentKey<V> key, SegmentLoader<V> loader) throws IOException {
    SegmentLoader<V> reservingLoader = segment -> reserve(loader.load(segment));
    @Nullable Object[] values = new Object[segments.size()];
    int start = 0;
    for (ShardSegments shard : shards) {
      int count = shard.getSegmentKeys().size();
      List<Segment> shardSegments = segments.subList(start, start + count);
      System.arraycopy(
          cache.getValues(shard, shardSegments, key, reservingLoader), 0, values, start, count);
      start += count;
    }
    return new PerSegment<>(values);
  }

  /** Returns values that are not cached. */
  public <V extends Accountable> PerSegment<V> computeValues(SegmentLoader<V> loader)
      throws IOException {
    @Nullable Object[] values = new Object[segments.size()];
    for (Segment segment : segments) {
      values[segment.index()] = reserve(loader.load(segment));
    }
    return new PerSegment<>(values);
  }

  private <V extends Accountable> @Nullable V reserve(@Nullable V value) {
    if (value != null) {
      loadBudget.reserve(value.ramBytesUsed());
      reservedBytes += value.ramBytesUsed();
    }
    return value;
  }

  private static @Nullable TermsEnum seekTerm(Segment segment, Term term) throws IOException {
    TermsEnum iterator = Terms.getTerms(segment.reader(), term.field()).iterator();
    return iterator.seekExact(term.bytes()) ? iterator : null;
  }

  private <V> V loadWithin(int documentCount, IOSupplier<V> loader) throws IOException {
    long temporaryBytes = (long) MAX_LOAD_BYTES_PER_DOCUMENT * documentCount;
    loadBudget.reserve(temporaryBytes);
    try {
      return loader.get();
    } finally {
      loadBudget.release(temporaryBytes);
    }
  }

  @Override
  public void close() {
    if (reservedBytes > 0) {
      loadBudget.release(reservedBytes);
    }
  }
}
