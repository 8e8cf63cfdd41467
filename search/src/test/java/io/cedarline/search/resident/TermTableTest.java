package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class TermTableTest {
  private static final int TERM_COUNT = 5000;

  @Test
  void lookupsReturnLucenesPostingsOfRareCommonAndAbsentTerms() throws IOException {
    Random random = new Random(1);
    try (IndexWriter writer =
        new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      for (int doc = 0; doc < 2000; doc++) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < 5; i++) {
          String word = " w" + (int) Math.pow(TERM_COUNT, random.nextDouble());
          text.repeat(word, random.nextInt(20) == 0 ? random.nextInt(2, 300) : 1);
        }
        writer.addDocument(List.of(new TextField("title", text.toString(), Field.Store.NO)));
      }
      try (DirectoryReader reader = DirectoryReader.open(writer)) {
        LeafReader segment = reader.leaves().getFirst().reader();
        Terms terms = segment.terms("title");
        TermLookup table = TermTable.load(terms, _ -> {});
        assertThat(table).isInstanceOf(TermTable.class);
        compareWithLucene(table, segment);
        compareWithLucene(TermFilter.load(terms, _ -> {}), segment);
      }
    }
  }

  private static void compareWithLucene(TermLookup lookup, LeafReader segment) throws IOException {
    LuceneTermCursor lucene = new LuceneTermCursor(segment, "title");
    for (int i = 0; i < TERM_COUNT; i++) {
      Term term = new Term("title", "w" + i);
      long hash = TermLookup.computeHash(term.bytes());
      assertThat(lookup.readTerm(segment, term, hash, TermTableTest::listPostings))
          .as("%s", term)
          .isEqualTo(lucene.readTerm(term.bytes(), TermTableTest::listPostings));
    }
  }

  private static List<Integer> listPostings(TermCursor term) throws IOException {
    List<Integer> numbers = new ArrayList<>(List.of(term.getDocumentFrequency()));
    PostingsEnum postings = term.openPostings(PostingsEnum.FREQS);
    while (postings.nextDoc() != NO_MORE_DOCS) {
      numbers.addAll(List.of(postings.docID(), postings.freq()));
    }
    return numbers;
  }
}
