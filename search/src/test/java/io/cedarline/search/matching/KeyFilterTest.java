package io.cedarline.search.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  @Test
  void filterOfAnOpenSegmentIsDiscardedBeforeTheHeapIsExhausted() throws IOException {
    try (IndexWriter writer =
        new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      BytesRef key = QueryKeys.encodeTerm(new int[] {0x12345679}, BytesRef.EMPTY_BYTES);
      writer.addDocument(List.of(new StringField("query", key, Field.Store.NO)));
      try (DirectoryReader reader = DirectoryReader.open(writer)) {
        LeafReader segment = reader.leaves().getFirst().reader();
        WeakReference<KeyFilter> filter =
            new WeakReference<>(KeyFilter.getFilter(segment, "query"));

        int wordCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / Long.BYTES);
        assertThatThrownBy(() -> assertThat(new long[wordCount]).isNull())
            .isInstanceOf(OutOfMemoryError.class);

        assertThat(filter.get()).isNull();
        assertThat(KeyFilter.getFilter(segment, "query").mayHaveHash(0x12345679)).isTrue();
      }
    }
  }
}
