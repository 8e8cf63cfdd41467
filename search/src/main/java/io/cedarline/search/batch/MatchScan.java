package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.Collector;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/** A planned scan of all matches of a query, by segment. The searching thread owns it. */
public final class MatchScan {
  /** Scans the cover in one segment. */
  interface CoverScanner {
    void scanCover(Segment segment, AndFilter filter, Scanner.Consumer consumer) throws IOException;
  }

  private final BatchSearcher searcher;
  private final List<SetFilter> cover;
  private final AndFilter filter;
  private final @Nullable Scorer scorer;
  private final ProjectionPlanner projections;
  private final CoverScanner scanner;

  /** A {@code scorer} decides which of the candidates that pass {@code filter} match. */
  MatchScan(
      BatchSearcher searcher,
      List<SetFilter> cover,
      AndFilter filter,
      @Nullable Scorer scorer,
      ProjectionPlanner projections,
      CoverScanner scanner) {
    this.searcher = searcher;
    this.cover = cover;
    this.filter = filter;
    this.scorer = scorer;
    this.projections = projections;
    this.scanner = scanner;
  }

  public BatchSearcher getSearcher() {
    return searcher;
  }

  public List<Segment> getSegments() {
    return searcher.getView().getSegments();
  }

  public @Nullable FilterKey findKey() {
    return scorer == null ? FilterKey.describeFilter(filter) : null;
  }

  public long countCandidates(Segment segment) {
    return SetFilter.countAll(cover, segment);
  }

  /**
   * Passes the live matches in {@code segments} to {@code collector}, and returns their number.
   * Projections cover every segment, so a scan of small ones should not set {@code
   * usesProjections}.
   */
  public long collectSegments(List<Segment> segments, Collector collector, boolean usesProjections)
      throws IOException {
    AndFilter projected = usesProjections ? projections.projectFilter(filter) : filter;
    if (collector instanceof BatchCollector batchCollector) {
      batchCollector.setBatchSearcher(
          searcher, usesProjections ? projections.findProjector(filter) : null);
    }
    long matchCount = 0;
    for (Segment segment : segments) {
      CollectorAdapter adapter = openAdapter(segment, collector);
      scanner.scanCover(segment, projected, adapter);
      matchCount += adapter.finish();
    }
    return matchCount;
  }

  private CollectorAdapter openAdapter(Segment segment, Collector collector) {
    return new CollectorAdapter(
        collector, searcher.getView().getReader().leaves().get(segment.index()), scorer);
  }

  /** Returns the matches among the ascending {@code documents}, even if they are deleted. */
  public int[] selectMatches(Segment segment, int[] documents) throws IOException {
    IntArrayList matches = new IntArrayList();
    divideIntoBatches(
        segment,
        documents,
        batch -> {
          filter.retainMatches(batch);
          matches.add(batch.documents, 0, batch.count);
        });
    return matches.toArray();
  }

  /** Passes the ascending {@code documents} to {@code collector}, even if they are deleted. */
  public void collectDocuments(Segment segment, int[] documents, BatchCollector collector)
      throws IOException {
    collector.setBatchSearcher(searcher, null);
    CollectorAdapter adapter = openAdapter(segment, collector);
    divideIntoBatches(segment, documents, adapter::consume);
    adapter.finish();
  }

  private static void divideIntoBatches(
      Segment segment, int[] documents, IOConsumer<Batch> consumer) throws IOException {
    Scratch scratch = Scratch.getForCurrentThread();
    Batch batch = new Batch(segment, scratch, scratch.acquireInts());
    for (int start = 0; start < documents.length; start += Batch.CAPACITY) {
      batch.fill(documents, start, Math.min(Batch.CAPACITY, documents.length - start));
      consumer.accept(batch);
    }
    scratch.release(batch.documents);
  }
}
