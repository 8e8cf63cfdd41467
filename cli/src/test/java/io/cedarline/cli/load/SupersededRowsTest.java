package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.BitSet;
import io.cedarline.cli.input.InputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SupersededRowsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
update | {'doc':{'a':1}}       | update | {'doc':{'b':1}}             | false
update | {'doc':{'a':1,'b':1}} | update | {'doc':{'b':2}}             | true
update | {'doc':{'a':{'b':1}}} | update | {'doc':{'a.b':2}}           | true
update | {'doc':{'a':1}}       | update | {'script':'ctx._source.b++'} | true
update | {'doc':{'a':1}}       | index  | {'b':1}                     | true
index  | {'a':1}               | update | {'doc':{'b':1}}             | true
update | {'doc':{'a':          | update | {'doc':{'b':1}}             | true
""")
  void aLaterRowSupersedesARejectedOneUnlessTheyUpdateDifferentFields(
      String rejectedAction, String rejectedBody, String action, String body, boolean expected)
      throws IOException {
    String content =
        "{'%s':{'_id':'A'}}%n%s%n{'%s':{'_id':'A'}}%n%s"
            .formatted(rejectedAction, rejectedBody, action, body);
    Path file = Files.writeString(directory.resolve("a.ndjson"), content.replace('\'', '"'));
    InputOptions input = new InputOptions();
    new CommandLine(input).parseArgs(file.toString(), "--index", "items");
    BitSet rejectedRows = new BitSet();
    rejectedRows.set(0);
    assertThat(SupersededRows.findRows(input.scanFile(() -> {}), rejectedRows, _ -> {}).get(0))
        .isEqualTo(expected);
  }
}
