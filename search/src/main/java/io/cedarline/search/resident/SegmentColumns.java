package io.cedarline.search.resident;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.IOSupplier;

/** The columns of one segment, each loaded on first use and kept until it closes. Thread-safe. */
public final class SegmentColumns {
  /** Counting by code needs a counter for every term, which does not pay for nearly unique ones. */
  private static final int MAX_KEYWORD_COUNT = 1 << 18;

  private final UUID indexUuid;
  private final MemoryBudget budget;
  private final TermDictionaries dictionaries;
  private final Map<String, NumericColumn> numbers = new ConcurrentHashMap<>();
  private final Map<String, TextColumn> texts = new ConcurrentHashMap<>();
  private final Map<String, KeywordColumn> keywords = new ConcurrentHashMap<>();
  private final Map<String, TermDictionary> vocabularies = new ConcurrentHashMap<>();

  /** Each returns some memory or a dictionary. Guarded by this. */
  private final List<Runnable> releases = new ArrayList<>();

  SegmentColumns(UUID indexUuid, MemoryBudget budget, TermDictionaries dictionaries) {
    this.indexUuid = indexUuid;
    this.budget = budget;
    this.dictionaries = dictionaries;
  }

  NumericColumn getNumbers(LeafReader reader, String field) throws IOException {
    return getOrLoad(numbers, field, () -> NumericColumn.load(reader, field, this::reserve));
  }

  TextColumn getText(LeafReader reader, String field) throws IOException {
    return getOrLoad(texts, field, () -> TextColumn.load(reader, field, this::reserve));
  }

  KeywordColumn getKeywords(LeafReader reader, String field) throws IOException {
    return getOrLoad(
        keywords,
        field,
        () -> {
          SortedSetDocValues source = DocValues.getSortedSet(reader, field);
          if (source.getValueCount() > MAX_KEYWORD_COUNT) {
            throw new NotResidentException("field [" + field + "] has too many values");
          }
          TermDictionary dictionary = acquireDictionary(field, true, source.getValueCount());
          return KeywordColumn.load(source, reader.maxDoc(), dictionary, this::reserve);
        });
  }

  /** Returns a dictionary that holds every indexed term of the field, among others. */
  TermDictionary getVocabulary(LeafReader reader, String field) throws IOException {
    return getOrLoad(
        vocabularies,
        field,
        () -> {
          Terms terms = Terms.getTerms(reader, field);
          TermDictionary dictionary = acquireDictionary(field, false, terms.size());
          dictionary.addAll(terms.iterator(), _ -> {});
          return dictionary;
        });
  }

  private <C> C getOrLoad(Map<String, C> columns, String field, IOSupplier<C> loader)
      throws IOException {
    C column = columns.get(field);
    return column != null ? column : load(columns, field, loader);
  }

  private synchronized <C> C load(Map<String, C> columns, String field, IOSupplier<C> loader)
      throws IOException {
    C column = columns.get(field);
    if (column != null) {
      return column;
    }
    int previousCount = releases.size();
    try {
      column = loader.get();
    } catch (IOException | RuntimeException e) {
      releaseFrom(previousCount);
      throw e;
    }
    columns.put(field, column);
    return column;
  }

  private synchronized void reserve(long byteCount) {
    budget.reserve(byteCount);
    releases.add(() -> budget.release(byteCount));
  }

  private synchronized TermDictionary acquireDictionary(
      String field, boolean holdsDocValues, long termCount) {
    TermDictionaries.Lease lease =
        dictionaries.acquire(
            new TermDictionaries.Key(indexUuid, field, holdsDocValues), Math.max(1, termCount));
    releases.add(lease.release());
    return lease.dictionary();
  }

  private synchronized void releaseFrom(int index) {
    while (releases.size() > index) {
      releases.removeLast().run();
    }
  }

  void release() {
    releaseFrom(0);
  }
}
