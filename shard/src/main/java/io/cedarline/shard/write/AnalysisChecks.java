package io.cedarline.shard.write;

import io.cedarline.common.codec.Digests;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.search.analysis.AnalysisBudget;
import io.cedarline.search.mapping.IndexSchema;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Analyses the long documents of one entry before it is logged, to refuse those whose text cannot
 * be indexed completely. Evaluation assumes that an unchecked document passes, and is repeated once
 * a worker has run the checks. The event loop owns an instance, except during {@link #runPending}.
 */
final class AnalysisChecks {
  /** A result outlives its source, which only a pending check counts against a budget. */
  private record Key(ByteBuffer sourceDigest, IndexDefinition definition) {}

  /** The worker parses one at a time, because a tree can be 25 times the size of its source. */
  private final Map<Key, byte[]> pendingSources = new LinkedHashMap<>();

  private final Map<Key, Optional<CedarlineException>> results = new HashMap<>();

  private volatile boolean cancelled;

  /** Throws if {@code source} is known to fail. */
  void checkDocument(byte[] source, IndexDefinition definition) {
    Key key = new Key(ByteBuffer.wrap(Digests.computeSha256(source)), definition);
    Optional<CedarlineException> failure = results.get(key);
    if (failure == null) {
      pendingSources.put(key, source);
    } else if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /**
   * Returns whether the latest evaluation made an assumption, so that its records are not valid.
   */
  boolean hasPending() {
    return !pendingSources.isEmpty();
  }

  long getPendingByteCount() {
    return pendingSources.values().stream().mapToLong(source -> source.length).sum();
  }

  void runPending() {
    pendingSources.forEach(
        (key, source) -> {
          if (!cancelled) {
            results.put(key, findFailure(key.definition(), source));
          }
        });
    discardPending();
  }

  /** Any thread. Makes {@link #runPending} skip its remaining documents. */
  void cancelPending() {
    cancelled = true;
  }

  void discardPending() {
    pendingSources.clear();
  }

  void discardResults() {
    results.clear();
  }

  private static Optional<CedarlineException> findFailure(
      IndexDefinition definition, byte[] source) {
    try {
      // Building a schema analyses its synonyms, which must not count as the document's work.
      IndexSchema schema = IndexSchema.of(definition);
      AnalysisBudget.createForDocument()
          .runOrRefuse(() -> schema.validateAnalysis(DocumentSources.parseStored(source)));
      return Optional.empty();
    } catch (CedarlineException e) {
      return Optional.of(e);
    } catch (RuntimeException | StackOverflowError e) {
      return Optional.of(
          new CedarlineException(ErrorType.INTERNAL, "failed to analyze the document: " + e, e));
    }
  }
}
