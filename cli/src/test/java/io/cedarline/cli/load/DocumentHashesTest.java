package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.json.Json;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentHashesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
{"a":1,"b":2}                     | {"B":2.0,"a":"01"}          | true
{"a":{"b":true}}                  | {"a.b":"TRUE","c":"NA"}     | true
{"a":"2024-01-31T10:30:00-08:00"} | {"a":"2024-01-31T10:30:00"} | true
{"a":1,"b":2}                     | {"a":2,"b":1}               | false
{"a":[1,2]}                       | {"a":[2,1]}                 | false
{"a":9007199254740993}            | {"a":9007199254740992}      | false
{"a":1e999}                       | {"a":2e999}                 | false
{"a":100e2147483647}              | {"a":200e2147483647}        | false
{"a":"Lamp"}                      | {"a":"lamp"}                | false
""")
  void comparesValuesButNotTypes(String first, String second, boolean expected) throws IOException {
    long firstHash = DocumentHashes.hashDocument(Json.MAPPER.readTree(first));
    long secondHash = DocumentHashes.hashDocument(Json.MAPPER.readTree(second));
    assertThat(firstHash == secondHash).isEqualTo(expected);
  }
}
