package io.cedarline.common.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import org.junit.jupiter.api.Test;

class JsonTest {
  private static byte[] createDocument(String name) {
    return ("{\"" + name + "\":1}").getBytes(UTF_8);
  }

  @Test
  void requestWithANameBeyondTheLimitIsRefused() {
    byte[] document = createDocument("x".repeat(Limits.MAX_JSON_NAME_LENGTH + 1));
    assertThatThrownBy(() -> Json.parseUtf8Object(document, ErrorType.PARSING, "document"))
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining("Name length");
    assertThatThrownBy(() -> Json.parseRequestObject(document, ErrorType.PARSING, "body"))
        .isInstanceOf(CedarlineException.class)
        .hasMessageContaining("Name length");
  }

  @Test
  void longestAcceptedNameCanBeReadFromTheStore() {
    byte[] document = createDocument("\u4e00".repeat(Limits.MAX_JSON_NAME_LENGTH));
    ObjectNode accepted = Json.parseUtf8Object(document, ErrorType.PARSING, "document");
    assertThat(Json.parseObject(document, ErrorType.INTERNAL, "source")).isEqualTo(accepted);
  }

  @Test
  void aRequestCanEncloseTheLargestDocument() {
    // The braces, the name and the brackets are five tokens.
    String document = "{\"a\":[" + "1,".repeat(Limits.MAX_JSON_TOKENS - 6) + "1]}";
    byte[] search = ("{\"percolate\":{\"document\":" + document + "}}").getBytes(UTF_8);
    assertThat(Json.parseRequestObject(search, ErrorType.PARSING, "body").at("/percolate/document"))
        .isEqualTo(Json.parseUtf8Object(document.getBytes(UTF_8), ErrorType.PARSING, "document"));
    assertThatThrownBy(() -> Json.parseUtf8Object(search, ErrorType.PARSING, "document"))
        .hasMessageContaining("Token count");
  }
}
