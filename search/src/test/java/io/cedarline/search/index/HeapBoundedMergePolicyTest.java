package io.cedarline.search.index;

import static io.cedarline.search.index.SearchIndexStoreContract.ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.mapping.TestSchemas;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HeapBoundedMergePolicyTest {
  private static final int INPUT_COUNT = 3000;
  private static final int INPUT_LENGTH = 200;

  @TempDir Path directory;

  /** Returns the documents of the largest segment after a forced merge with 1 MiB of heap. */
  private int countMaxSegmentDocuments(String mapping) throws InterruptedException {
    IndexSchema schema =
        TestSchemas.createSchema("{}", "{'properties': {'title': %s}}".formatted(mapping));
    LuceneOptions options = new LuceneOptions(0.25, 4, 100, Runnable::run, _ -> Duration.ZERO);
    Random random = new Random(1);
    byte[] input = new byte[INPUT_LENGTH / 2];
    try (SearchIndex index = new LuceneSearchIndexStore(directory, options).open(ID)) {
      for (int i = 0; i < INPUT_COUNT; i++) {
        random.nextBytes(input);
        String source = "{\"title\": \"%s\"}".formatted(HexFormat.of().formatHex(input));
        index.upsert(schema, "d" + i, i, i, 1, source.getBytes(UTF_8));
        if (i % 100 == 99) {
          index.refresh().release();
        }
      }
      index.startMerges(1);
      while (index.countMerges() > 0) {
        Thread.sleep(10);
      }
      SearchReader reader = index.refresh();
      try {
        assertThat(reader.getLuceneReader().numDocs()).isEqualTo(INPUT_COUNT);
        return reader.getLuceneReader().leaves().stream()
            .mapToInt(leaf -> leaf.reader().maxDoc())
            .max()
            .orElseThrow();
      } finally {
        reader.release();
      }
    }
  }

  @Test
  void mergedCompletionsFitTheHeapOfAMerge() throws InterruptedException {
    int documentCount =
        countMaxSegmentDocuments(
            "{'type': 'completion', 'analyzer': 'keyword', 'max_input_length': %d}"
                .formatted(INPUT_LENGTH));

    // An FST has each input twice: analysed, and as it was written.
    assertThat(2 * INPUT_LENGTH * documentCount).isBetween(1 << 17, 1 << 20);
  }

  @Test
  void otherFieldsAreMergedIntoOneSegment() throws InterruptedException {
    assertThat(countMaxSegmentDocuments("{'type': 'keyword'}")).isEqualTo(INPUT_COUNT);
  }
}
