package io.cedarline.shard.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.shard.Document;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.Precondition;
import io.cedarline.shard.mutation.WriteOutcome;
import org.jspecify.annotations.Nullable;

/** The meaning of index, create, update and delete, as a pure function of the current document. */
final class OperationEvaluator {
  private static final ErrorType CONFLICT = new ErrorType(409, "version_conflict_engine_exception");
  private static final ErrorType MISSING = new ErrorType(404, "document_missing_exception");

  /** What an operation does. */
  sealed interface Effect {}

  /** Stores {@code source}, if {@code parsed} fits the mappings. */
  record Put(EventType type, byte[] source, ObjectNode parsed) implements Effect {}

  record Remove() implements Effect {}

  record Unchanged(WriteOutcome outcome) implements Effect {}

  private OperationEvaluator() {}

  /** Throws {@link CedarlineException} for a malformed body, a conflict or a missing document. */
  static Effect evaluate(ClientMutation mutation, @Nullable Document current) {
    return switch (mutation.operation()) {
      case Operation.Index index -> {
        checkPrecondition(mutation, current);
        yield createPut(index.source(), current);
      }
      case Operation.Create create -> {
        checkPrecondition(mutation, current);
        if (current != null) {
          throw createConflict(
              mutation, "document already exists (current version [" + current.version() + "])");
        }
        yield createPut(create.source(), null);
      }
      case Operation.Update update -> evaluateUpdate(mutation, update, current);
      case Operation.Delete _ -> {
        checkPrecondition(mutation, current);
        yield current == null ? new Unchanged(new WriteOutcome.NotFound()) : new Remove();
      }
    };
  }

  private static Put createPut(byte[] source, @Nullable Document current) {
    EventType type = current == null ? EventType.CREATE : EventType.UPDATE;
    return new Put(type, source, DocumentSources.parse(source));
  }

  private static Effect evaluateUpdate(
      ClientMutation mutation, Operation.Update update, @Nullable Document current) {
    if (current == null) {
      byte[] upsertSource = update.upsertSource();
      if (upsertSource == null) {
        throw new CedarlineException(MISSING, "[" + mutation.documentId() + "]: document missing");
      }
      checkPrecondition(mutation, null);
      return createPut(upsertSource, null);
    }
    checkPrecondition(mutation, current);
    ObjectNode merged = DocumentSources.parseStored(current.source());
    boolean changed = DocumentSources.merge(merged, DocumentSources.parse(update.partialSource()));
    if (!changed && update.detectsNoop()) {
      byte[] source = update.returnsSource() ? current.source() : null;
      return new Unchanged(new WriteOutcome.Noop(current.sequence(), current.version(), source));
    }
    return new Put(EventType.UPDATE, DocumentSources.serialize(merged), merged);
  }

  private static void checkPrecondition(ClientMutation mutation, @Nullable Document current) {
    Precondition required = mutation.precondition();
    if (required == null
        || (current != null
            && required.equals(new Precondition(current.sequence(), Precondition.PRIMARY_TERM)))) {
      return;
    }
    String actual =
        current == null
            ? "but no document was found"
            : "current document has seqNo [%d] and primary term [%d]"
                .formatted(current.sequence(), Precondition.PRIMARY_TERM);
    throw createConflict(
        mutation,
        "required seqNo [%d], primary term [%d]. %s"
            .formatted(required.sequence(), required.primaryTerm(), actual));
  }

  private static CedarlineException createConflict(ClientMutation mutation, String detail) {
    return new CedarlineException(
        CONFLICT, "[" + mutation.documentId() + "]: version conflict, " + detail);
  }
}
