package io.cedarline.search.matching;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.Cancellation;
import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.mapping.MetadataFields;
import io.cedarline.search.query.QueryParser;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.util.Bits;

/**
 * Scores each matching saved query of a segment by its best hit in an index of all percolated
 * documents. The search index holds only what decides a match, so it reads the query's source. One
 * thread owns an instance.
 */
final class SavedQueryScorer extends Scorer {
  private final CompileContext context;
  private final String field;
  private final DocumentBatch batch;
  private final LeafReader segment;
  private final DocIdSetIterator matches;
  private final float boost;
  private final BinaryDocValues ids;

  SavedQueryScorer(
      CompileContext context,
      String field,
      DocumentBatch batch,
      LeafReader segment,
      DocIdSetIterator matches,
      float boost)
      throws IOException {
    this.context = context;
    this.field = field;
    this.batch = batch;
    this.segment = segment;
    this.matches = matches;
    this.boost = boost;
    ids = DocValues.getBinary(segment, MetadataFields.ID);
  }

  @Override
  public int docID() {
    return matches.docID();
  }

  @Override
  public DocIdSetIterator iterator() {
    return matches;
  }

  @Override
  public float getMaxScore(int upTo) {
    return Float.POSITIVE_INFINITY;
  }

  /** Some wrappers score a deleted document, which has no source. */
  @Override
  public float score() throws IOException {
    Bits liveDocuments = segment.getLiveDocs();
    if ((liveDocuments != null && !liveDocuments.get(docID())) || !ids.advanceExact(docID())) {
      return 0;
    }
    Cancellation.throwIfCancelled();
    byte[] bytes = context.readSource(ids.binaryValue().utf8ToString());
    ObjectNode source = Json.parseObject(bytes, ErrorType.INTERNAL, "source");
    List<JsonNode> queries =
        context.schema().readValues(source, Set.of(field)).getOrDefault(field, List.of());
    return queries.isEmpty() ? 0 : boost * findBestScore(queries.getFirst(), batch.getSearcher());
  }

  /** A query that has no score for these documents must not fail the search for all others. */
  private float findBestScore(JsonNode query, IndexSearcher searcher) throws IOException {
    try {
      ScoreDoc[] best =
          searcher.search(
                  SavedQuery.compileForSearcher(
                      context.schema(), QueryParser.parse(query), searcher),
                  new TopScoreDocCollectorManager(1, 1))
              .scoreDocs;
      return best.length == 0 ? 0 : best[0].score;
    } catch (IndexSearcher.TooManyClauses _) {
      return 0;
    } catch (CedarlineException e) {
      if (e.getType().status() != 400) {
        throw e;
      }
      return 0;
    }
  }
}
