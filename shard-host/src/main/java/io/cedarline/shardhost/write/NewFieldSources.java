package io.cedarline.shardhost.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.codec.Digests;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.shard.store.TableKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sources of one entry that have new fields. Mapping a field builds the whole schema, so the
 * event loop only collects them, and discards the entry. A worker then runs {@link #mapFields}.
 */
final class NewFieldSources {
  /** Why a source does not fit, and the {@link DocumentValidator#getWorkBytes} of finding that. */
  record Rejection(CedarlineException error, long workBytes) {}

  /** The sources that do not fit {@code definitions}, by their digests. */
  record Rejections(List<IndexDefinition> definitions, Map<ByteBuffer, Rejection> byDigest) {
    static final Rejections NONE = new Rejections(List.of(), Map.of());
  }

  /** {@code validator} holds the fields of the sources that fit. */
  record Result(DocumentValidator validator, Rejections rejections) {}

  private record Source(
      TableKey documentKey, ByteBuffer digest, ObjectNode parsed, boolean isAssumedToFit) {}

  private final List<IndexDefinition> definitions;
  private final Map<ByteBuffer, Rejection> knownRejections;
  private final List<Source> sources = new ArrayList<>();

  NewFieldSources(List<IndexDefinition> definitions, Rejections earlier) {
    this.definitions = definitions;
    knownRejections = earlier.definitions.equals(definitions) ? earlier.byDigest : Map.of();
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  @Nullable Rejection findRejection(OperationEvaluator.Put put) {
    return knownRejections.isEmpty() ? null : knownRejections.get(computeDigest(put));
  }

  /** The later mutations of the document are evaluated under {@code isAssumedToFit}. */
  void addSource(TableKey documentKey, OperationEvaluator.Put put, boolean isAssumedToFit) {
    sources.add(new Source(documentKey, computeDigest(put), put.parsed(), isAssumedToFit));
  }

  private static ByteBuffer computeDigest(OperationEvaluator.Put put) {
    return ByteBuffer.wrap(Digests.computeSha256(put.source()));
  }

  /** Maps the sources in order, until the work reaches {@code maxWorkBytes}. Blocks. */
  Result mapFields(long maxWorkBytes) {
    DocumentValidator validator = new DocumentValidator(definitions);
    Map<ByteBuffer, Rejection> rejections = new HashMap<>(knownRejections);
    // After a wrong assumption, the later sources of a document may never be written.
    Set<TableKey> skippedKeys = new HashSet<>();
    for (Source source : sources) {
      long startBytes = validator.getWorkBytes();
      if (startBytes >= maxWorkBytes) {
        break;
      }
      if (skippedKeys.contains(source.documentKey)) {
        continue;
      }
      boolean fits = true;
      try {
        validator.validate(source.parsed, _ -> {});
      } catch (CedarlineException e) {
        fits = false;
        if (validator.findExtendedDefinition().isEmpty()) {
          rejections.put(source.digest, new Rejection(e, validator.getWorkBytes() - startBytes));
        }
      }
      if (fits != source.isAssumedToFit) {
        skippedKeys.add(source.documentKey);
      }
    }
    return new Result(validator, new Rejections(definitions, rejections));
  }
}
