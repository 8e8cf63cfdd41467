package io.cedarline.shard.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import io.cedarline.common.json.Json;
import java.util.Map;

/** Parses and merges document bodies. */
public final class DocumentSources {
  private DocumentSources() {}

  /** Parses a source that responses and events can then embed without another check. */
  static ObjectNode parse(byte[] source) {
    if (source.length > Limits.MAX_DOCUMENT_BYTES) {
      throw createTooLong(source.length);
    }
    return Json.parseUtf8Object(source, ErrorType.MAPPER_PARSING, "document");
  }

  /** Parses a source from the store, which the limits on client input do not apply to. */
  public static ObjectNode parseStored(byte[] source) {
    return Json.parseObject(source, ErrorType.INTERNAL, "stored document");
  }

  static byte[] serialize(ObjectNode document) {
    byte[] source = Json.toBytes(document);
    if (source.length > Limits.MAX_DOCUMENT_BYTES) {
      throw createTooLong(source.length);
    }
    if (source.length > Limits.MAX_JSON_TOKENS) {
      // Two parts within the token limit can exceed it together.
      ObjectNode _ = parse(source);
    }
    return source;
  }

  private static CedarlineException createTooLong(int byteCount) {
    return new CedarlineException(
        ErrorType.CONTENT_TOO_LONG,
        "the document has %d bytes, more than the limit of %d"
            .formatted(byteCount, Limits.MAX_DOCUMENT_BYTES));
  }

  /**
   * Merges {@code changes} into {@code target}: objects recursively, any other value by
   * replacement. Returns whether {@code target} changed.
   */
  static boolean merge(ObjectNode target, ObjectNode changes) {
    boolean changed = false;
    for (Map.Entry<String, JsonNode> field : changes.properties()) {
      if (target.get(field.getKey()) instanceof ObjectNode nestedTarget
          && field.getValue() instanceof ObjectNode nestedChanges) {
        changed |= merge(nestedTarget, nestedChanges);
      } else {
        changed |= !field.getValue().equals(target.replace(field.getKey(), field.getValue()));
      }
    }
    return changed;
  }
}
