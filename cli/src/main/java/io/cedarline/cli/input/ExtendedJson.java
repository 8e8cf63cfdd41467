package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads MongoDB's Extended JSON, which wraps a value in an object that names its type. */
final class ExtendedJson {
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,400}(\\.\\d{1,400})?([eE][-+]?\\d{1,4})?");
  private static final Pattern UUID_SUBTYPE = Pattern.compile("0?4");
  private static final Pattern BASE64_UUID = Pattern.compile("[A-Za-z0-9+/]{22}==");

  private ExtendedJson() {}

  /**
   * Replaces each wrapper below {@code container} by its value, and returns whether there was one.
   *
   * @throws InvalidValueException if a wrapper has no value that a field can hold
   */
  static boolean unwrapValues(JsonNode container) {
    return unwrapValues(container, "");
  }

  private static boolean unwrapValues(JsonNode container, String name) {
    boolean hasWrapper = false;
    for (Map.Entry<String, JsonNode> field : container.properties()) {
      JsonNode value = readWrapper(field.getValue(), field.getKey());
      if (value != null) {
        field.setValue(value);
      }
      hasWrapper |= value != null || unwrapValues(field.getValue(), field.getKey());
    }
    for (int i = 0; container instanceof ArrayNode array && i < array.size(); i++) {
      JsonNode value = readWrapper(array.get(i), name);
      if (value != null) {
        array.set(i, value);
      }
      hasWrapper |= value != null || unwrapValues(array.get(i), name);
    }
    return hasWrapper;
  }

  /** Returns null if {@code node} is not the wrapper of a scalar. */
  private static @Nullable JsonNode readWrapper(JsonNode node, String name) {
    if (!node.isObject() || node.size() != 1) {
      return null;
    }
    String key = node.fieldNames().next();
    JsonNode content = node.path(key);
    JsonNode value =
        switch (key) {
          case "$oid", "$uuid", "$symbol" -> content.isTextual() ? content : null;
          case "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal" ->
              content.asText().equals("NaN") ? NullNode.getInstance() : readNumber(content);
          case "$date" -> content.isTextual() ? content : readEpochMillis(content);
          case "$binary" -> readBinary(content);
          case "$undefined" -> NullNode.getInstance();
          default -> node;
        };
    if (value == null) {
      throw new InvalidValueException(
          "field [%s] has %s, expected a finite and valid [%s] of MongoDB's Extended JSON"
              .formatted(name, Messages.quoteValue(node.toString()), key));
    }
    return value.isObject() ? null : value;
  }

  private static @Nullable JsonNode readNumber(JsonNode content) {
    if (!NUMBER.matcher(content.asText()).matches()) {
      return null;
    }
    BigDecimal number = new BigDecimal(content.asText());
    return number.scale() == 0
        ? BigIntegerNode.valueOf(number.toBigInteger())
        : DecimalNode.valueOf(number);
  }

  private static @Nullable JsonNode readEpochMillis(JsonNode content) {
    JsonNode millis = readNumber(content.isObject() ? content.path("$numberLong") : content);
    return millis != null && millis.isIntegralNumber() && millis.canConvertToLong()
        ? TextNode.valueOf(Instant.ofEpochMilli(millis.longValue()).toString())
        : null;
  }

  private static @Nullable JsonNode readBinary(JsonNode content) {
    JsonNode base64 = content.path("base64");
    if (!UUID_SUBTYPE.matcher(content.path("subType").asText()).matches()
        || !BASE64_UUID.matcher(base64.asText()).matches()) {
      return base64.isTextual() ? base64 : null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64.asText()));
    return TextNode.valueOf(new UUID(bytes.getLong(), bytes.getLong()).toString());
  }
}
