package io.cedarline.search.resident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class ResidentCacheTest {
  private static final UUID INDEX = new UUID(0, 1);
  private static final int DOCUMENT_COUNT = 10_000;

  private static DirectoryReader createReader(String termPrefix) throws IOException {
    try (IndexWriter writer =
        new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      for (int i = 0; i < DOCUMENT_COUNT; i++) {
        writer.addDocument(
            List.of(
                new SortedNumericDocValuesField("price", i),
                new SortedSetDocValuesField("tag", new BytesRef(termPrefix + i))));
      }
      return DirectoryReader.open(writer);
    }
  }

  private static TermDictionary loadDictionary(ResidentCache cache, DirectoryReader reader)
      throws IOException {
    try (ResidentView view = cache.openView(INDEX, List.of(reader))) {
      return view.findKeywords(0, "tag").getDictionary();
    }
  }

  @Test
  void closingAReaderFreesItsColumnsAndDictionary() throws IOException {
    ResidentCache cache = new ResidentCache(64 << 20);
    try (DirectoryReader reader = createReader("a")) {
      assertThat(loadDictionary(cache, reader).getSize()).isEqualTo(DOCUMENT_COUNT);
      assertThat(cache.getSizeBytes()).isPositive();
    }
    assertThat(cache.getSizeBytes()).isZero();
  }

  @Test
  void columnThatDoesNotFitReservesNothing() throws IOException {
    ResidentCache cache = new ResidentCache(200_000);
    try (DirectoryReader reader = createReader("a");
        ResidentView view = cache.openView(INDEX, List.of(reader))) {
      assertThatThrownBy(() -> view.getNumbers("price")).isInstanceOf(NotResidentException.class);
      assertThat(view.findKeywords(0, "tag")).isNull();
      assertThat(cache.getSizeBytes()).isZero();
    }
  }

  @Test
  void dictionaryOfMostlyClosedSegmentsIsReplaced() throws IOException {
    ResidentCache cache = new ResidentCache(64 << 20);
    try (DirectoryReader lasting = createReader("a")) {
      TermDictionary shared = loadDictionary(cache, lasting);
      for (String prefix : List.of("b", "c")) {
        try (DirectoryReader closed = createReader(prefix)) {
          assertThat(loadDictionary(cache, closed)).isSameAs(shared);
        }
      }
      try (DirectoryReader next = createReader("d")) {
        assertThat(loadDictionary(cache, next).getSize()).isEqualTo(DOCUMENT_COUNT);
      }
    }
  }

  @Test
  void preloadsOnlyColumnsThatSearchesOfTheSameIndexRead() throws IOException {
    ResidentCache cache = new ResidentCache(64 << 20);
    try (DirectoryReader searched = createReader("a");
        DirectoryReader otherIndex = createReader("a");
        DirectoryReader merged = createReader("a");
        ResidentView view = cache.openView(INDEX, List.of(searched))) {
      view.getNumbers("price");
      long columnBytes = cache.getSizeBytes();

      cache.preloadColumns(new UUID(0, 2), otherIndex.leaves().getFirst().reader());
      cache.preloadColumns(INDEX, merged.leaves().getFirst().reader());

      assertThat(cache.getSizeBytes()).isPositive().isEqualTo(2 * columnBytes);
    }
  }
}
