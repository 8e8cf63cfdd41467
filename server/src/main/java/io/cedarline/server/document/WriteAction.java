package io.cedarline.server.document;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.Principal;
import io.cedarline.common.security.Role;
import io.cedarline.common.text.Utf8;
import io.cedarline.search.fetch.SourceFilter;
import io.cedarline.search.script.UpdateScript;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.Precondition;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.writecoordination.WriteItem;
import io.cedarline.writecoordination.WriteResult;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One write before its body is parsed, from a URL or from the action line of a bulk item.
 *
 * @param sourceFilter what an update returns of the document, unless its body says otherwise
 */
record WriteAction(
    Type type,
    String index,
    @Nullable String documentId,
    @Nullable Precondition precondition,
    @Nullable String idempotencyKey,
    boolean requiresAlias,
    @Nullable String indexUuid,
    SourceFilter sourceFilter) {

  /** A missing document, a version conflict and a reused key. */
  private static final Set<Integer> STATUSES_WITHOUT_CONTENT = Set.of(404, 409, 422);

  enum Type {
    INDEX("index"),
    CREATE("create"),
    UPDATE("update"),
    DELETE("delete");

    final String apiName;

    Type(String apiName) {
      this.apiName = apiName;
    }
  }

  /** A valid write, and what its response shows of the resulting document. */
  record Parsed(WriteItem item, SourceFilter sourceFilter) {
    /**
     * An update reveals stored values if it returns the document, compares them with its own, or
     * computes with them, because an overflow fails it.
     */
    void checkPermission(Principal client) {
      if (client.hasRole(Role.READ)) {
        return;
      }
      if (sourceFilter.enabled()
          || (item.operation() instanceof Operation.Update update && readsValues(update))) {
        client.checkRole(Role.READ);
      }
    }

    private static boolean readsValues(Operation.Update update) {
      byte[] script = update.script();
      return update.detectsNoop()
          || (script != null && UpdateScript.decodeScript(script).readsValues());
    }

    /**
     * A shard validates an update together with the stored document, and its reason may quote that.
     * The reason is stored whole, because a retry can come from another credential.
     */
    WriteResult redactFailure(WriteResult result, Principal client) {
      if (result.outcome() instanceof WriteOutcome.Repeated repeated) {
        WriteResult earlier = redactFailure(result.withOutcome(repeated.earlierOutcome()), client);
        return result.withOutcome(new WriteOutcome.Repeated(earlier.outcome()));
      }
      if (!(item.operation() instanceof Operation.Update)
          || !(result.outcome() instanceof WriteOutcome.Failed failed)
          || STATUSES_WITHOUT_CONTENT.contains(failed.type().status())
          || client.hasRole(Role.READ)) {
        return result;
      }
      String reason =
          "the updated document was refused; the reason may quote stored values, so it requires"
              + " role [read]";
      return result.withOutcome(new WriteOutcome.Failed(failed.type(), reason));
    }
  }

  static CedarlineException createValidationError(String problem) {
    return new CedarlineException(ErrorType.VALIDATION, "Validation Failed: 1: " + problem + ";");
  }

  /** Validates this action with its {@code body}, which a delete ignores. */
  Parsed parse(byte[] body) {
    if (documentId == null && (type == Type.UPDATE || type == Type.DELETE)) {
      throw createValidationError("id is missing");
    }
    if (precondition != null && (type == Type.CREATE || documentId == null)) {
      throw createValidationError(
          precondition instanceof Precondition.ExternalVersion
              ? "create operations only support internal versioning. use index instead"
              : "create operations do not support [if_seq_no]; use index with an id instead");
    }
    return switch (type) {
      case INDEX -> complete(new Operation.Index(checkEncoding(body)), SourceFilter.NONE);
      case CREATE -> complete(new Operation.Create(checkEncoding(body)), SourceFilter.NONE);
      case DELETE -> complete(new Operation.Delete(), SourceFilter.NONE);
      case UPDATE -> parseUpdate(body);
    };
  }

  private Parsed parseUpdate(byte[] body) {
    UpdateBody update = UpdateBody.parse(checkEncoding(body), sourceFilter, precondition);
    return new Parsed(
        new WriteItem(
            index,
            documentId,
            update.operation(),
            update.precondition(),
            idempotencyKey,
            requiresAlias,
            indexUuid),
        update.sourceFilter());
  }

  private Parsed complete(Operation operation, SourceFilter filter) {
    return new Parsed(
        new WriteItem(
            index, documentId, operation, precondition, idempotencyKey, requiresAlias, indexUuid),
        filter);
  }

  /**
   * Sources are later copied into responses and events as they are, so they must be UTF-8. The JSON
   * parser alone would also accept a byte order mark, UTF-16 and UTF-32.
   */
  private static byte[] checkEncoding(byte[] body) {
    Utf8.validate(body, ErrorType.MAPPER_PARSING, "the document");
    if (body.length < 2 || body[0] <= 0 || body[1] == 0) {
      throw new CedarlineException(
          ErrorType.MAPPER_PARSING, "the document must be a JSON object in UTF-8");
    }
    return body;
  }
}
