package io.cedarline.search.date;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DateFormatTest {
  private static final long NOW_MILLIS = Instant.parse("2026-03-29T12:34:56Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          strict_date_optional_time; 2020;                       2020-01-01T00:00:00Z
          strict_date_optional_time; 2020-02-29T10:11:12,5+0100; 2020-02-29T09:11:12.500Z
          date_optional_time;        2020-2-9T1:2;               2020-02-09T01:02:00Z
          epoch_second;              -1.5;                       1969-12-31T23:59:58.500Z
          basic_date||epoch_millis;  86400001;                   1970-01-02T00:00:00.001Z
          date_time;                 2020-01-01T00:00:00.1Z;     2020-01-01T00:00:00.100Z
          yyyy-MM;                   2020-07;                    2020-07-01T00:00:00Z
          d MMM yyyy h:mm a;         3 Feb 2021 4:05 PM;         2021-02-03T16:05:00Z
          """)
  void parsesDate(String pattern, String text, Instant expected) {
    assertThat(DateFormat.of(pattern).tryParse(text)).hasValue(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          now-1d/d,           false, 2026-03-27T23:00:00Z
          now/d,              true,  2026-03-29T21:59:59.999Z
          now/w,              false, 2026-03-22T23:00:00Z
          2026-01-31||+1M,    false, 2026-02-27T23:00:00Z
          2026-01-31,         true,  2026-01-31T22:59:59.999Z
          2026-01-31T10:30Z,  true,  2026-01-31T10:30:59.999Z
          """)
  void evaluatesDateMathInTimeZone(String text, boolean roundUp, Instant expected) {
    long actual =
        DateFormat.DEFAULT.parseMath(text, NOW_MILLIS, ZoneId.of("Europe/Berlin"), roundUp);

    assertThat(Instant.ofEpochMilli(actual)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "2021-02-29", "2020-1-1", "now+1x", "now+9999999999y", "9223372036854775808"})
  void refusesInvalidDate(String text) {
    assertThatThrownBy(() -> DateFormat.DEFAULT.parseMath(text, NOW_MILLIS, ZoneOffset.UTC, false))
        .isInstanceOf(CedarlineException.class);
  }
}
