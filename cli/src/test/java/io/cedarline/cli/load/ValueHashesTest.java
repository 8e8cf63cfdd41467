package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cli.input.FieldMappings;
import io.cedarline.common.json.Json;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueHashesTest {
  private static ValueHashes hashValue(String type, String value) throws IOException {
    return new ValueHashes(
        Json.MAPPER.readTree("{\"a\":" + value + "}"),
        new FieldMappings(
            Json.MAPPER.readTree("{\"properties\":{\"a\":{\"type\":\"" + type + "\"}}}")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
keyword | "02134"                     | "2134"                      | false
keyword | "12.50"                     | "12.5"                      | false
keyword | "TRUE"                      | "true"                      | false
keyword | "NA"                        | null                        | false
keyword | ""                          | null                        | true
text    | ""                          | null                        | true
keyword | "2130"                      | 2130                        | true
double  | "12.50"                     | 12.5                        | true
boolean | "TRUE"                      | true                        | true
date    | "2024-01-01T10:00:00+09:00" | "2024-01-01T10:00:00-05:00" | false
date    | "2024-01-01T10:00:00+09:00" | "2024-01-01T01:00:00"       | true
date    | "2024-01-01"                | "2024-01-01T00:00:00.000Z"  | true
date    | "2024-01-31T10:00:00+0100"  | "2024-01-31T09:00:00Z"      | true
date    | 1706691600000               | "2024-01-31T10:00:00+01:00" | true
date    | "2024-01-31T10:00:00.0001"  | "2024-01-31T10:00:00.0002"  | false
date    | "2024-01-31T10:00:00.0010"  | "2024-01-31T10:00:00.001"   | true
date    | 1706691600000.25           | 1706691600000.75            | false
long    | [1,2]                       | [2,1]                       | false
""")
  void comparesValuesByTheTypeOfTheirField(
      String type, String firstValue, String secondValue, boolean expected) throws IOException {
    ValueHashes first = hashValue(type, firstValue);
    ValueHashes second = hashValue(type, secondValue);
    assertThat(first.getFirstHalf() == second.getFirstHalf()).isEqualTo(expected);
    assertThat(first.getSecondHalf() == second.getSecondHalf()).isEqualTo(expected);
  }
}
