package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cedarline.cli.input.Ambiguities;
import io.cedarline.cli.input.FieldMappings;
import io.cedarline.cli.input.InputOptions;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The digests that release 0.4.0 has stored in records and checkpoints still match. */
class LoadMappingsTest {
  @TempDir Path directory;

  private RowSource source;
  private Ambiguities ambiguities = new Ambiguities(() -> false);

  private LoadMappings createMappings(String type, String content) throws IOException {
    return createMappings("a.csv", "'a':{'type':'%s'},'b':{'type':'%<s'}".formatted(type), content);
  }

  private LoadMappings createMappings(
      String fileName, String properties, String content, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), content.replace('\'', '"'));
    InputOptions input = new InputOptions();
    new CommandLine(input)
        .parseArgs(
            Stream.concat(Stream.of(file.toString(), "--index", "items"), Stream.of(options))
                .toArray(String[]::new));
    String mappingsJson = "{'properties':{%s}}".formatted(properties).replace('\'', '"');
    FieldMappings mappings = new FieldMappings(Json.MAPPER.readTree(mappingsJson));
    input.setAmbiguities(ambiguities);
    source = input.scanFile(() -> {});
    return new LoadMappings(
        null,
        new TargetIndex.Description("items", null, new UUID(0, 1), mappings),
        source,
        _ -> {});
  }

  private static String computeDigestOfFirstColumn(String type) throws IOException {
    return LoadMappings.computeDigest(
        Json.MAPPER.readTree(
            "{'fields':{'a':{'name':'a','type':'%s'}}}".formatted(type).replace('\'', '"')));
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "search_as_you_type", "completion", "rank_feature"})
  void theDigestHasTheMappedType(String type) throws IOException {
    LoadMappings mappings = createMappings(type, "a,b\n5,\n");
    assertThat(mappings.matchesDigest(computeDigestOfFirstColumn(type))).isTrue();
    assertThat(mappings.getDigest().equals(computeDigestOfFirstColumn(type)))
        .as("release 0.4.0 may resume the load")
        .isEqualTo(type.equals("text"));
    assertThat(mappings.matchesDigest(computeDigestOfFirstColumn("keyword"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"search_as_you_type", "completion", "rank_feature"})
  void acceptsADigestWithoutAColumnOfNullMarkers(String type) throws IOException {
    assertThat(createMappings(type, "a,b\n5,n/a\n").matchesDigest(computeDigestOfFirstColumn(type)))
        .isTrue();
  }

  private String readFirstDocument() throws IOException {
    List<Row> rows = new ArrayList<>();
    source.readRows((row, _) -> rows.add(row));
    return ((Row.Write) rows.getFirst()).body();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'type':'date','format':'MM/dd/yyyy' | 01/02/2024 | --date-format=a=d/M/yyyy | 02/01/2024",
        "'type':'rank_feature' | 1.500 | --decimal-separator=comma | 1500"
      })
  void onlyALoadOfAnEarlierReleaseIgnoresAnOption(
      String definition, String cell, String option, String convertedValue) throws IOException {
    LoadMappings mappings =
        createMappings("a.csv", "'a':{" + definition + "}", "a\n" + cell, option);
    String formerDigest =
        LoadMappings.computeDigest(
            Json.MAPPER.readTree(
                "{'fields':{'a':{'name':'a',%s}}}".formatted(definition).replace('\'', '"')));
    List<String> warnings = new ArrayList<>();

    mappings.selectConversion(mappings.getDigest(), warnings::add);
    assertThat(readFirstDocument()).contains(convertedValue);
    assertThat(warnings).isEmpty();

    assertThat(mappings.matchesDigest(formerDigest)).isTrue();
    mappings.selectConversion(formerDigest, warnings::add);
    assertThat(readFirstDocument()).isEqualTo("{\"a\":\"%s\"}", cell);
    assertThat(warnings).singleElement().asString().contains("columns [a]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "rank_feature       | 1.234 | 1.234.567 | {'a':1234}    | {'a':'1.234'}",
        "rank_feature       | 1 234 | 5         | {'a':1234}    | {'a':'1 234'}",
        "search_as_you_type | n/a   | x         | {'a':'n/a'}   | {}",
        "completion         | Lego™ | x         | {'a':'Lego™'} | {'a':'LegoTM'}"
      })
  void aLoadOfAnEarlierReleaseKeepsItsConversionOfEachType(
      String type, String cell, String nextCell, String document, String formerDocument)
      throws IOException {
    LoadMappings mappings = createMappings(type, "a;b\n%s;\n%s;".formatted(cell, nextCell));
    List<String> warnings = new ArrayList<>();

    mappings.selectConversion(mappings.getDigest(), warnings::add);
    assertThat(readFirstDocument()).isEqualTo(document.replace('\'', '"'));

    mappings.selectConversion(computeDigestOfFirstColumn(type), warnings::add);
    assertThat(readFirstDocument()).isEqualTo(formerDocument.replace('\'', '"'));
    assertThat(warnings).singleElement().asString().contains("columns [a]");
  }

  @Test
  void anAmbiguousValueThatAnEarlierReleaseDidNotConvertStopsOnlyANewLoad() throws IOException {
    String content = "a;b\n1.234;";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createMappings("rank_feature", content))
        .withMessageContaining("ambiguous");

    ambiguities = new Ambiguities(() -> true);
    createMappings("rank_feature", content)
        .selectConversion(computeDigestOfFirstColumn("rank_feature"), _ -> {});
    assertThat(readFirstDocument()).isEqualTo("{\"a\":\"1.234\"}");
    assertThatIllegalArgumentException()
        .isThrownBy(ambiguities::checkNewLoad)
        .withMessageContaining("ambiguous");
  }

  @Test
  void aFieldOfZeroDatesKeepsItsDigestWhenItIsMappedAsADate() throws IOException {
    String content = "{'a':'0000-00-00'}";
    String digest = createMappings("a.ndjson", "", content).getDigest();
    LoadMappings dateMappings = createMappings("a.ndjson", "'a':{'type':'date'}", content);
    assertThat(digest).isEqualTo(computeDigestOfFirstColumn("null"));
    assertThat(dateMappings.getDigest()).isEqualTo(digest);
    assertThat(dateMappings.matchesDigest(computeDigestOfFirstColumn("date"))).isTrue();
    assertThat(createMappings("a.ndjson", "'a':{'type':'text'}", content).matchesDigest(digest))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFormatThatAcceptsARejectedDateChangesTheDigestOfRowsWithIds(boolean hasIds)
      throws IOException {
    String content = hasIds ? "{'_id':'A','a':20240131}" : "{'a':20240131}";
    LoadMappings mappings = createMappings("a.ndjson", "'a':{'type':'date'}", content);
    String field = "'a':{'type':'date','format':'%s||epoch_millis'}";
    assertThat(
            createMappings("a.ndjson", field.formatted("basic_date"), content)
                .matchesDigest(mappings.getDigest()))
        .isEqualTo(!hasIds);
    assertThat(createMappings("a.ndjson", field.formatted("yyyy/MM/dd"), content).getDigest())
        .isEqualTo(mappings.getDigest());
    assertThat(
            mappings.matchesDigest(
                LoadMappings.computeDigest(Json.MAPPER.readTree("{\"fields\":{}}"))))
        .isTrue();
  }
}
