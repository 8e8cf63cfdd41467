package io.cedarline.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.mapping.TestSchemas;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FacetFallbackTest {
  @Test
  void filterAggregationStaysInBatchesBesideAClauseThatLuceneEvaluates(@TempDir Path directory) {
    IndexSchema schema = TestSchemas.createSchema("{'properties': {'title': {'type': 'text'}}}");
    try (TestShards shards = new TestShards(directory, schema, 1)) {
      for (int i = 0; i < 100; i++) {
        String title = i < 3 ? "red yo yo" : "red lamp";
        shards.upsert("item" + i, TestSchemas.parseJson("{}").put("title", title));
      }
      shards.refresh();

      QueryResult result =
          shards.search(
              """
              {'query': {'match_phrase': {'title': {'query': 'yo yo', 'slop': 2}}},
               'aggs': {'red': {'filter': {'term': {'title': 'red'}}}}}
              """);

      assertThat(result.matchCount()).isEqualTo(3);
      assertThat(shards.getCount(NodeCounter.SEARCH_QUERY_FALLBACKS)).isZero();
    }
  }
}
