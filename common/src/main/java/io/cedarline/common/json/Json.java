package io.cedarline.common.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Parses and writes JSON. Thread-safe. */
public final class Json {
  /**
   * Refuses duplicate keys, trailing tokens and deep nesting. Numbers keep their exact value and
   * their spelling.
   *
   * <p>It reads every document that {@link #REQUEST_MAPPER} has accepted, also after an update has
   * rewritten it. A name's limit counts characters in text but UTF-8 bytes in an array, and a
   * rewritten decimal can gain digits in its exponent.
   */
  public static final JsonMapper MAPPER =
      createMapper(
          StreamReadConstraints.builder()
              .maxNestingDepth(Limits.MAX_JSON_DEPTH)
              .maxNameLength(Limits.MAX_JSON_NAME_BYTES)
              .maxNumberLength(2 * StreamReadConstraints.DEFAULT_MAX_NUM_LEN));

  private static final JsonMapper ENVELOPE_MAPPER =
      createMapper(
          MAPPER
              .getFactory()
              .streamReadConstraints()
              .rebuild()
              .maxNestingDepth(2 * Limits.MAX_JSON_DEPTH));

  /** Also limits the number of tokens, because a tree can be 25 times the size of its text. */
  public static final JsonMapper REQUEST_MAPPER = createInputMapper(Limits.MAX_JSON_TOKENS);

  private static final JsonMapper BODY_MAPPER = createInputMapper(Limits.MAX_BODY_TOKENS);

  private static final ObjectWriter WRITER = MAPPER.writer();

  private Json() {}

  /**
   * Returns the builder from which every parser factory starts. By default Jackson refuses names
   * that collide in its name cache. That depends on the parser and on earlier input, so one parser
   * could accept a document that another cannot read.
   */
  public static JsonFactoryBuilder createFactoryBuilder() {
    return new JsonFactoryBuilder().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
  }

  private static JsonMapper createInputMapper(int maxTokenCount) {
    return createMapper(
        StreamReadConstraints.builder()
            .maxNestingDepth(Limits.MAX_JSON_DEPTH)
            .maxNameLength(Limits.MAX_JSON_NAME_LENGTH)
            .maxTokenCount(maxTokenCount));
  }

  private static JsonMapper createMapper(StreamReadConstraints.Builder limits) {
    return JsonMapper.builder(
            createFactoryBuilder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .streamReadConstraints(limits.build())
                .build())
        .addModule(
            new SimpleModule().addDeserializer(JsonNode.class, new LiteralTreeDeserializer()))
        // A record maps to its components only, not to derived getters.
        .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .build();
  }

  /**
   * Parses bytes that must be one JSON object.
   *
   * @param errorType the type of the exception that malformed input raises
   * @param subject what the bytes are, for the error message, such as {@code "request body"}
   */
  public static ObjectNode parseObject(byte[] bytes, ErrorType errorType, String subject) {
    return parseTree(() -> MAPPER.readTree(bytes), errorType, subject);
  }

  /**
   * Like {@link #parseObject}, for a client's input: it has at most {@link Limits#MAX_BODY_TOKENS}.
   */
  public static ObjectNode parseRequestObject(byte[] bytes, ErrorType errorType, String subject) {
    return parseTree(() -> BODY_MAPPER.readTree(bytes), errorType, subject);
  }

  /**
   * Like {@link #parseRequestObject}, for a document: it has at most {@link
   * Limits#MAX_JSON_TOKENS}, in well-formed UTF-8 without a byte order mark.
   */
  public static ObjectNode parseUtf8Object(byte[] bytes, ErrorType errorType, String subject) {
    return parseTree(
        () -> REQUEST_MAPPER.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString()),
        errorType,
        subject);
  }

  /** Like {@link #parseObject}, for an object that encloses stored JSON of the maximum depth. */
  public static ObjectNode parseEnvelope(byte[] bytes, ErrorType errorType, String subject) {
    return parseTree(() -> ENVELOPE_MAPPER.readTree(bytes), errorType, subject);
  }

  private interface TreeSource {
    JsonNode read() throws IOException;
  }

  private static ObjectNode parseTree(TreeSource source, ErrorType errorType, String subject) {
    JsonNode root;
    try {
      root = source.read();
    } catch (CharacterCodingException e) {
      throw new CedarlineException(errorType, subject + " is not valid UTF-8", e);
    } catch (IOException | NumberFormatException e) {
      throw new CedarlineException(
          errorType, "failed to parse " + subject + ": " + describeFailure(e), e);
    }
    if (root instanceof ObjectNode object) {
      return object;
    }
    throw new CedarlineException(errorType, subject + " must be a JSON object");
  }

  /** Returns a parser's message with its line and column, and without an excerpt of the input. */
  public static String describeFailure(Exception failure) {
    if (!(failure instanceof JsonProcessingException parseFailure)) {
      return String.valueOf(failure.getMessage());
    }
    JsonLocation location = parseFailure.getLocation();
    return location == null
        ? parseFailure.getOriginalMessage()
        : "%s at line %d, column %d"
            .formatted(
                parseFailure.getOriginalMessage(), location.getLineNr(), location.getColumnNr());
  }

  public static byte[] toBytes(Object value) {
    return writeBytes(WRITER, value);
  }

  /** Like {@link #toBytes}, but an emoji takes its 4 bytes of UTF-8, not 12 bytes of escapes. */
  public static byte[] toCompactBytes(Object value) {
    return writeBytes(WRITER.with(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8), value);
  }

  private static byte[] writeBytes(ObjectWriter writer, Object value) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
