package io.cedarline.search.execution;

import io.cedarline.common.runtime.AbortedException;
import io.cedarline.common.runtime.MemoryAccount;
import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.common.runtime.NodeCounters;
import io.cedarline.search.aggregation.AggregationCache;
import io.cedarline.search.batch.BatchSearcher;
import io.cedarline.search.batch.ResidentIndexSearcher;
import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.compile.DeterministicSearcher;
import io.cedarline.search.detail.HitRenderer;
import io.cedarline.search.index.SearchIndexId;
import io.cedarline.search.index.SegmentWarmer;
import io.cedarline.search.index.ShardReader;
import io.cedarline.search.index.UnionReader;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.query.QueryLimits;
import io.cedarline.search.request.HitDetails;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.search.resident.ResidentCache;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.statistics.StatisticsEpoch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.QueryTimeout;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's searches, each on the calling thread. All targets of a search form one reader, so
 * they share term statistics and one top-k threshold. Thread-safe.
 */
public final class SearchExecutor implements SegmentWarmer {
  private static final int RESIDENT_TO_AGGREGATION_CACHE_RATIO = 16;

  private final ResidentCache cache;
  private final AggregationCache aggregationCache;
  private final NodeCounters counters;

  /** {@code residentBytes} bounds the heap that holds postings and columns between searches. */
  public SearchExecutor(long residentBytes, NodeCounters counters) {
    cache = new ResidentCache(residentBytes);
    aggregationCache =
        new AggregationCache(residentBytes / RESIDENT_TO_AGGREGATION_CACHE_RATIO, counters);
    this.counters = counters;
  }

  /**
   * Searches {@code targets}, which are shards of one index, until {@code timeout} says to stop.
   * What it reserves in {@code memory} includes the result. Without {@code epoch}, it scores with
   * the statistics of the targets.
   */
  public QueryResult execute(
      SearchRequest request,
      IndexSchema schema,
      @Nullable StatisticsEpoch epoch,
      List<SearchTarget> targets,
      QueryTimeout timeout,
      MemoryAccount memory) {
    return execute(request, schema, epoch, targets, timeout, memory, true);
  }

  QueryResult execute(
      SearchRequest request,
      IndexSchema schema,
      @Nullable StatisticsEpoch epoch,
      List<SearchTarget> targets,
      QueryTimeout timeout,
      MemoryAccount memory,
      boolean usesResidentData) {
    List<ShardReader> shards =
        targets.stream().map(target -> new ShardReader(target.reader(), target.filter())).toList();
    return callWithView(
        schema,
        shards,
        view ->
            usesResidentData && view.getMaxDoc() > 0
                ? searchInBatches(request, schema, epoch, targets, view, timeout, memory)
                : searchWithLucene(
                    request, schema, epoch, targets, view.getUnion(), timeout, memory));
  }

  /**
   * Calls {@code action} with a renderer of the details of {@code request}, valid during the call.
   *
   * @param readers those of all targets of the query, so that inner hits score as they did in it
   */
  public <T> T callWithRenderer(
      SearchRequest request,
      IndexSchema schema,
      @Nullable StatisticsEpoch epoch,
      List<IndexReader> readers,
      MemoryAccount memory,
      Function<HitRenderer, T> action) {
    HitDetails details = Objects.requireNonNull(request.details());
    return callWithView(
        schema,
        readers.stream().map(reader -> new ShardReader(reader, null)).toList(),
        view -> {
          IndexSearcher searcher = new ResidentIndexSearcher(view, schema, epoch, memory);
          searcher.setQueryCache(null);
          CompileContext context =
              new CompileContext(schema, searcher, request.nowMillis(), memory);
          return action.apply(new HitRenderer(details, context, readers, view.getUnion(), memory));
        });
  }

  private <T> T callWithView(
      IndexSchema schema, List<ShardReader> shards, IOFunction<ResidentView, T> action) {
    try (ResidentView view = cache.openView(schema.getDefinition().uuid(), shards)) {
      return action.apply(view);
    } catch (AbortedException e) {
      throw e.getError();
    } catch (IndexSearcher.TooManyClauses _) {
      throw QueryLimits.createTooManyClausesError();
    } catch (TooComplexToDeterminizeException | FuzzyTermsEnum.FuzzyTermsException e) {
      throw CompileContext.createComplexityError(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static QueryResult searchWithLucene(
      SearchRequest request,
      IndexSchema schema,
      @Nullable StatisticsEpoch epoch,
      List<SearchTarget> targets,
      UnionReader union,
      QueryTimeout timeout,
      MemoryAccount memory)
      throws IOException {
    LuceneEvaluator lucene =
        LuceneEvaluator.create(
            new DeterministicSearcher(union.getReader(), epoch), timeout, memory);
    CompileContext context =
        new CompileContext(schema, lucene.searcher(), request.nowMillis(), memory);
    return new SearchExecution(request, targets, union, context, lucene, memory).search();
  }

  private QueryResult searchInBatches(
      SearchRequest request,
      IndexSchema schema,
      @Nullable StatisticsEpoch epoch,
      List<SearchTarget> targets,
      ResidentView view,
      QueryTimeout timeout,
      MemoryAccount memory)
      throws IOException {
    ResidentIndexSearcher searcher = new ResidentIndexSearcher(view, schema, epoch, memory);
    BatchSearcher batches = new BatchSearcher(searcher, timeout);
    // The old deletions of a point in time would invalidate the summaries of current searches.
    boolean usesSummaries =
        schema.getSettings().isRequestCacheEnabled() && request.pointInTime() == null;
    Evaluator evaluator =
        new BatchEvaluator(
            batches,
            LuceneEvaluator.create(searcher, timeout, memory),
            schema,
            usesSummaries ? aggregationCache : null);
    CompileContext context = new CompileContext(schema, searcher, request.nowMillis(), memory);
    QueryResult result =
        new SearchExecution(request, targets, view.getUnion(), context, evaluator, memory).search();
    batches.getFallbackCause().ifPresent(cause -> counters.add(cause, 1));
    if (view.isDegraded()) {
      counters.add(NodeCounter.SEARCH_MEMORY_SHORTAGES, 1);
    }
    return result;
  }

  @Override
  public void warmSegment(SearchIndexId index, LeafReader segment, IORunnable pacer)
      throws IOException {
    cache.preloadSegment(index.shardId().indexUuid(), segment, pacer);
    cache.trackGeneration(index, segment);
  }

  @Override
  public Iterator<IORunnable> planGenerationLoads(SearchIndexId index, List<LeafReader> segments)
      throws IOException {
    return cache.planGenerationLoads(index, segments);
  }

  /** Returns the bytes of heap that hold postings and columns. */
  public long getResidentBytes() {
    return cache.getSizeBytes();
  }

  public long getResidentLimitBytes() {
    return cache.getLimitBytes();
  }

  /** Returns the number of documents in the segments of an index that were warmed or searched. */
  public long countDocuments(UUID indexUuid) {
    return cache.countDocuments(indexUuid);
  }
}
