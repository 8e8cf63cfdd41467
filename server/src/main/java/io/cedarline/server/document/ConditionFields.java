package io.cedarline.server.document;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.shard.mutation.Precondition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the conditions of a request, which are spelled alike in URLs and in JSON. */
final class ConditionFields {
  static final List<String> SEQUENCE_NAMES = List.of("if_seq_no", "if_primary_term");
  static final List<String> VERSION_NAMES = List.of("version", "version_type");

  private static final List<String> VERSION_TYPES = List.of("internal", "external", "external_gte");

  /** The fields of a URL or of a JSON object. */
  @FunctionalInterface
  interface FieldReader {
    @Nullable String findString(String name);
  }

  private ConditionFields() {}

  /** Returns the precondition of a write, or null if it has none. */
  static @Nullable Precondition readPrecondition(FieldReader fields) {
    Long sequence = readCounter(fields, "if_seq_no");
    Long primaryTerm = readCounter(fields, "if_primary_term");
    Precondition external = readExternalVersion(fields);
    if (sequence == null && primaryTerm == null) {
      return external;
    }
    if (sequence == null || primaryTerm == null) {
      throw WriteAction.createValidationError(
          "[if_seq_no] and [if_primary_term] must be given together");
    }
    if (external != null) {
      throw WriteAction.createValidationError("[if_seq_no] cannot be combined with [version]");
    }
    return new Precondition.Sequence(sequence, primaryTerm);
  }

  /** Returns the version that a read requires, which every {@code version_type} compares alike. */
  static @Nullable Long readRequiredVersion(FieldReader fields) {
    readVersionType(fields);
    return readCounter(fields, "version");
  }

  private static @Nullable Precondition readExternalVersion(FieldReader fields) {
    Long version = readCounter(fields, "version");
    String type = readVersionType(fields);
    if (type.equals("internal")) {
      if (version != null) {
        throw WriteAction.createValidationError(
            "[version] requires an external [version_type]; to compare and set, use [if_seq_no]"
                + " and [if_primary_term]");
      }
      return null;
    }
    if (version == null) {
      throw WriteAction.createValidationError("[version_type] [" + type + "] requires [version]");
    }
    return new Precondition.ExternalVersion(version, type.equals("external_gte"));
  }

  private static String readVersionType(FieldReader fields) {
    String type = Objects.requireNonNullElse(fields.findString("version_type"), "internal");
    if (!VERSION_TYPES.contains(type)) {
      throw createValueError("version_type", "one of " + VERSION_TYPES, type);
    }
    return type;
  }

  private static @Nullable Long readCounter(FieldReader fields, String name) {
    String text = fields.findString(name);
    if (text == null) {
      return null;
    }
    long maximum = Precondition.ExternalVersion.MAX_VERSION;
    if (!text.matches("\\d{1,19}")
        || Long.compareUnsigned(Long.parseUnsignedLong(text), maximum) > 0) {
      throw createValueError(name, "an integer from 0 to " + maximum, text);
    }
    return Long.parseLong(text);
  }

  private static CedarlineException createValueError(String name, String expected, String actual) {
    return new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT,
        "[%s] must be %s, found [%.256s]".formatted(name, expected, actual));
  }
}
