package io.cedarline.search.index;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOConsumer;

/**
 * Prints the CPU microseconds of Lucene's searches with and without {@link VerifyingDirectory}. The
 * results are in journal/bugs/core-1-search-file-bit-flip.md.
 *
 * <p>Compile it against the Cedarline class path, and run it there with the arguments DIRECTORY
 * and {@code mapped} or {@code verified}.
 */
public final class TimeIndexReads {
  private static final int DOCUMENT_COUNT = 300_000;

  public static void main(String[] arguments) throws IOException {
    try (Directory mapped = FSDirectory.open(Path.of(arguments[0]))) {
      if (!DirectoryReader.indexExists(mapped)) {
        writeIndex(mapped);
      }
      timeSearches(arguments[1].equals("verified") ? new VerifyingDirectory(mapped) : mapped);
    }
  }

  private static String sampleWord(SplittableRandom random) {
    return "w" + (int) Math.exp(random.nextDouble(10));
  }

  private static void writeIndex(Directory directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    IndexWriterConfig config = new IndexWriterConfig().setMaxBufferedDocs(DOCUMENT_COUNT / 8);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      for (int i = 0; i < DOCUMENT_COUNT; i++) {
        String title =
            Stream.generate(() -> sampleWord(random)).limit(12).collect(Collectors.joining(" "));
        Document document = new Document();
        document.add(new StringField("id", "L" + i, Field.Store.NO));
        document.add(new TextField("title", title, Field.Store.NO));
        document.add(new NumericDocValuesField("price", random.nextInt(100_000)));
        writer.addDocument(document);
      }
    }
  }

  private static void timeSearches(Directory directory) throws IOException {
    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      IndexSearcher searcher = new IndexSearcher(reader);
      searcher.setQueryCache(null);
      Sort byPrice = new Sort(new SortField("price", SortField.Type.LONG));
      printTime("id", 100_000, random -> searcher.search(createIdQuery(random), 1));
      printTime("word", 5_000, random -> searcher.search(createWordQuery(random), 24));
      printTime("sorted", 2_000, random -> searcher.search(createWordQuery(random), 24, byPrice));
      printTime(
          "phrase",
          1_000,
          random ->
              searcher.search(
                  new PhraseQuery("title", sampleWord(random), sampleWord(random)), 24));
    }
  }

  private static TermQuery createIdQuery(SplittableRandom random) {
    return new TermQuery(new Term("id", "L" + random.nextInt(DOCUMENT_COUNT)));
  }

  private static TermQuery createWordQuery(SplittableRandom random) {
    return new TermQuery(new Term("title", sampleWord(random)));
  }

  /** Prints the last of three passes. */
  private static void printTime(String name, int count, IOConsumer<SplittableRandom> search)
      throws IOException {
    long cpuNanos = 0;
    for (int pass = 0; pass < 3; pass++) {
      SplittableRandom random = new SplittableRandom(2);
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < count; i++) {
        search.accept(random);
      }
      cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
    System.out.printf("%s %.1f%n", name, cpuNanos / 1000.0 / count);
  }
}
