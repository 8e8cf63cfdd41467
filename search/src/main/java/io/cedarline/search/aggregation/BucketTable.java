package io.cedarline.search.aggregation;

import io.cedarline.search.aggregation.BucketKey.LongKey;
import io.cedarline.search.aggregation.Partial.Bucket;
import io.cedarline.search.aggregation.Partial.Buckets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of one aggregation. It gives each pair of owner and code an ordinal, counts its
 * documents, and passes them to the sub-aggregations. The collecting thread owns an instance.
 */
final class BucketTable {

  private static final int BYTES_PER_LISTED_ENTRY = 96;
  private static final int BYTES_PER_REPORTED_OBJECT = 96;
  private static final int MAX_PENDING_ROW_COUNT = 256;

  /** Adds the documents of one segment to buckets. */
  final class Leaf {
    private final Aggregator.Leaf childCollector;

    private Leaf(Aggregator.Leaf childCollector) {
      this.childCollector = childCollector;
    }

    void collect(int doc, int owner, long code) throws IOException {
      childCollector.collect(doc, addDocuments(owner, code, 1));
    }

    /**
     * As {@link #collect}, but sub-aggregations get a batch, at the latest in {@link #flushRows}.
     */
    void addRow(int doc, int owner, long code) throws IOException {
      int ordinal = addDocuments(owner, code, 1);
      if (hasChildren()) {
        pendingDocuments[pendingCount] = doc;
        pendingOrdinals[pendingCount++] = ordinal;
        if (pendingCount == pendingDocuments.length) {
          flushRows();
        }
      }
    }

    void flushRows() throws IOException {
      if (pendingCount > 0) {
        childCollector.collectBatch(new Rows(pendingDocuments, pendingCount, pendingOrdinals));
        pendingCount = 0;
      }
    }

    /** Adds each row once to the bucket of each of its codes within the inclusive bounds. */
    void collectRun(ValueRun run, long minCode, long maxCode) throws IOException {
      if (run.hasOneValuePerDocument && minCode == Long.MIN_VALUE && maxCode == Long.MAX_VALUE) {
        collectEveryValue(run);
        return;
      }
      for (int i = 0; i < run.count; i++) {
        long code = run.codes[i];
        if (code >= minCode
            && code <= maxCode
            && !(run.continuesRow(i) && code == run.codes[i - 1])) {
          addRow(run.documents[i], run.owners[i], code);
        }
      }
      flushRows();
    }

    /** Overwrites the positions of {@code run}, whose values have been read. */
    private void collectEveryValue(ValueRun run) throws IOException {
      int[] runOrdinals = run.positions;
      ordinals.getOrAddOrdinals(run, runOrdinals);
      ensureCapacity(ordinals.getSize());
      long[] counts = documentCounts;
      for (int i = 0; i < run.count; i++) {
        counts[runOrdinals[i]]++;
      }
      childCollector.collectBatch(new Rows(run.documents, run.count, runOrdinals));
    }

    /** Adds ascending documents of one owner to one bucket. */
    void collectAll(int[] documents, int count, int owner, long code) throws IOException {
      childCollector.collectBatch(new Rows(documents, count, addDocuments(owner, code, count)));
    }
  }

  /** A collected bucket. */
  final class Entry implements BucketOrder.Candidate {
    private final BucketKey key;
    private final int ordinal;

    private Entry(BucketKey key, int ordinal) {
      this.key = key;
      this.ordinal = ordinal;
    }

    @Override
    public BucketKey getKey() {
      return key;
    }

    @Override
    public long getDocumentCount() {
      return documentCounts[ordinal];
    }

    @Override
    public List<Partial> getChildPartials(int memberIndex) {
      return List.of(children.members().get(memberIndex).buildPartial(ordinal));
    }

    Bucket buildBucket() {
      reserveReport(children.members().size());
      return new Bucket(key, getDocumentCount(), children.buildPartials(ordinal));
    }

    Bucket buildBucketWithoutChildren() {
      reserveReport(0);
      return new Bucket(key, getDocumentCount(), List.of());
    }

    private void reserveReport(int childCount) {
      // Each report of a term is a copy, and every owner may report the same long term.
      int keyBytes = key instanceof BucketKey.TermKey term ? term.value().length : 0;
      context.reserveBytes(keyBytes + BYTES_PER_REPORTED_OBJECT * (1L + childCount));
    }
  }

  private final CollectionContext context;
  private final AggregatorGroup children;
  private final BucketOrdinals ordinals;
  private final int[] pendingDocuments;
  private final int[] pendingOrdinals;
  private int pendingCount;
  private long[] documentCounts = new long[16];

  /** Owners are listed one after another, so only the longest list takes memory. */
  private int maxListedCount;

  /** Whether a bucket may have lost all of its documents. Such a bucket is not listed. */
  private boolean hasSubtracted;

  BucketTable(CollectionContext context, AggregationGroup children) {
    this.context = context;
    this.children = children.createAggregators(context);
    ordinals = new BucketOrdinals(context);
    int pendingCapacity = children.members().isEmpty() ? 0 : MAX_PENDING_ROW_COUNT;
    context.reserveBytes(2L * Integer.BYTES * pendingCapacity);
    pendingDocuments = new int[pendingCapacity];
    pendingOrdinals = new int[pendingCapacity];
  }

  Leaf openLeaf(LeafReaderContext leaf) throws IOException {
    return new Leaf(children.openLeaf(leaf));
  }

  boolean hasChildren() {
    return pendingDocuments.length > 0;
  }

  /** Counts documents without passing them to the sub-aggregations, and returns the ordinal. */
  int addDocuments(int owner, long code, int documentCount) {
    int ordinal = addBucket(owner, code);
    documentCounts[ordinal] += documentCount;
    return ordinal;
  }

  /** Creates the bucket unless it exists, and returns its ordinal. */
  int addBucket(int owner, long code) {
    int ordinal = ordinals.getOrAddOrdinal(owner, code);
    ensureCapacity(ordinal + 1);
    return ordinal;
  }

  private void ensureCapacity(int bucketCount) {
    while (bucketCount > documentCounts.length) {
      context.reserveBytes((long) Long.BYTES * documentCounts.length);
      documentCounts = Arrays.copyOf(documentCounts, 2 * documentCounts.length);
    }
  }

  /** Also considers buckets whose counts have been subtracted. */
  boolean hasBuckets(int owner) {
    return ordinals.listOrdinals(owner).length > 0;
  }

  @Nullable Summarizer findSummarizer(@Nullable Object key) throws IOException {
    Summarizer childSummarizer = key == null ? null : children.findSummarizer();
    if (childSummarizer == null) {
      return null;
    }
    return new Summarizer(
        Arrays.asList(key, childSummarizer.key()),
        () -> exportCounts(childSummarizer.exporter().get()),
        (summary, owners, sign) ->
            mergeCounts((Summary.Counts) summary, owners, sign, childSummarizer));
  }

  private Summary exportCounts(Summary childSummary) {
    int size = ordinals.getSize();
    Summary.Counts summary =
        new Summary.Counts(new int[size], new long[size], new int[size], childSummary);
    Arrays.setAll(summary.owners(), ordinals::getOwner);
    Arrays.setAll(summary.codes(), ordinals::getCode);
    Arrays.setAll(summary.counts(), ordinal -> (int) documentCounts[ordinal]);
    return summary;
  }

  private void mergeCounts(
      Summary.Counts summary, int[] owners, int sign, Summarizer childSummarizer) {
    int[] childOwners = new int[summary.codes().length];
    for (int i = 0; i < childOwners.length; i++) {
      childOwners[i] =
          addDocuments(owners[summary.owners()[i]], summary.codes()[i], sign * summary.counts()[i]);
    }
    hasSubtracted |= sign < 0;
    childSummarizer.merger().mergeSummary(summary.children(), childOwners, sign);
  }

  /** Returns the document count of each bucket of {@code owner}. */
  long[] listCounts(int owner) {
    int[] listed = listOrdinals(owner);
    long[] counts = new long[listed.length];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = documentCounts[listed[i]];
    }
    return counts;
  }

  /** Returns the buckets of {@code owner} that reach {@code minCount}, in no particular order. */
  List<Entry> listEntries(int owner, long minCount, LongFunction<BucketKey> keyDecoder) {
    List<Entry> entries = new ArrayList<>();
    for (int ordinal : listOrdinals(owner)) {
      if (documentCounts[ordinal] >= minCount) {
        entries.add(new Entry(keyDecoder.apply(ordinals.getCode(ordinal)), ordinal));
      }
    }
    return entries;
  }

  private int[] listOrdinals(int owner) {
    int[] listed = ordinals.listOrdinals(owner);
    if (listed.length > maxListedCount) {
      context.getMemory().reserve((long) BYTES_PER_LISTED_ENTRY * (listed.length - maxListedCount));
      maxListedCount = listed.length;
    }
    return hasSubtracted
        ? Arrays.stream(listed).filter(ordinal -> documentCounts[ordinal] > 0).toArray()
        : listed;
  }

  /**
   * Reports the buckets with codes below {@code count}. Empty ones are included, because a {@code
   * terms} child with {@code min_doc_count} 0 lists its terms in them too.
   */
  Buckets buildIndexedBuckets(int owner, int count) {
    List<Bucket> reported = new ArrayList<>(count);
    for (int code = 0; code < count; code++) {
      reported.add(new Entry(new LongKey(code), addBucket(owner, code)).buildBucket());
    }
    return new Buckets(reported, 0, 0);
  }

  /** Reports every bucket of {@code owner}, with its code as the key. */
  Buckets buildAllBuckets(int owner) {
    return new Buckets(
        listEntries(owner, 0, LongKey::new).stream().map(Entry::buildBucket).toList(), 0, 0);
  }
}
