package io.cedarline.cli.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class InputTest {
  @TempDir Path directory;

  private final List<String> warnings = new ArrayList<>();
  private String mappings = "{}";
  private Map<String, String> newFields;

  private List<String> readText(String name, String text, String... options) throws IOException {
    return readFile(Files.writeString(directory.resolve(name), text), options);
  }

  /**
   * Returns each write as its action, metadata and body, and each rejection as its line and reason.
   */
  private List<String> readFile(Path file, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(file.toString(), "--index", "items"));
    arguments.addAll(List.of(options));
    InputOptions input = new InputOptions();
    new CommandLine(input)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
    RowSource source = input.scanFile(() -> {});
    newFields =
        source.resolveFields(new FieldMappings(Json.MAPPER.readTree(mappings)), warnings::add);
    List<String> rows = new ArrayList<>();
    source.readRows(
        row ->
            rows.add(
                switch (row) {
                  case Row.Write write ->
                      (write.action() + " " + write.metadata() + " " + write.body())
                          .replace('"', '\'');
                  case Row.Rejected rejection ->
                      "line " + rejection.line() + ": " + rejection.reason();
                }));
    return rows;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sku,price,listed\nA,1234.5,2024-02-01\nB,3,2024-12-25\n",
        "\ufeffsku,price,listed\r\n\r\nA,1234.50,2024/02/01\r\n  \r\nB,3,2024/12/25\r\n,,\r\n",
        "sku;price;listed;\nA;1.234,5;01.02.2024;\nB;3;25.12.2024;",
        "sep=;\nsku;price;listed\nA;1\u00a0234,5;1 Feb 2024\nB;3;25 Dec 2024",
        "sku\tprice\tlisted\rA\t1.2345e3\t2/1/2024\rB\t3\t12/25/2024",
        "\"sku\", price , listed\nA, \"1,234.5\", 01/02/2024\nB, 3, 25/12/2024"
      })
  void spellingsOfOneTableGiveTheSameRows(String text) throws IOException {
    assertThat(readText("items.CSV", text, "--id-field", "SKU"))
        .containsExactly(
            "index {'_id':'A'} {'sku':'A','price':1234.5,'listed':'2024-02-01'}",
            "index {'_id':'B'} {'sku':'B','price':3,'listed':'2024-12-25'}");
    assertThat(newFields).isEqualTo(Map.of("sku", "keyword", "price", "double", "listed", "date"));
  }

  @Test
  void anAmbiguousValueStopsTheLoadUntilAnOptionDecides() throws IOException {
    assertThatThrownBy(() -> readText("a.csv", "a,day\nx,01/02/2024"))
        .hasMessageContainingAll("line 2", "01/02/2024", "--date-format 'M/d/yyyy'");
    assertThat(readText("a.csv", "a,day\nx,01/02/2024", "--date-format", "M/d/yyyy").getFirst())
        .contains("2024-01-02");
    assertThatThrownBy(() -> readText("a.csv", "a;n\nx;5\nx;1.234"))
        .hasMessageContainingAll("line 3", "1.234", "--decimal-separator comma");
    assertThat(readText("a.csv", "a;n\nx;1.234", "--decimal-separator", "comma").getFirst())
        .contains("'n':1234");
    assertThat(readText("a.csv", "a,n\nx,1.234").getFirst()).contains("'n':1.234");
  }

  @Test
  void badRowsAreRejectedAloneWithTheirLines() throws IOException {
    assertThat(
            readText(
                "a.csv",
                "title,price\n\"two\nlines\",1\n\nlamp,cheap\nsofa,2,extra\nrug,3\nmat,n/a"))
        .satisfiesExactly(
            row -> assertThat(row).isEqualTo("index {} {'title':'two\\nlines','price':1}"),
            row -> assertThat(row).startsWith("line 5: column [price] has \"cheap\""),
            row -> assertThat(row).startsWith("line 6: the row has 3 values"),
            row -> assertThat(row).isEqualTo("index {} {'title':'rug','price':3}"),
            row -> assertThat(row).isEqualTo("index {} {'title':'mat'}"));
  }

  @Test
  void codesAndMixedColumnsStayText() throws IOException {
    readText(
        "a.csv", "zip,size,stock\n01234,38,1 200\n90210,40,1\n10115,42,1\n10115,XL,1\n10115,S,1");
    assertThat(newFields).isEqualTo(Map.of("zip", "text", "size", "text", "stock", "long"));
    assertThat(warnings).singleElement().asString().contains("line 5", "\"XL\"", "--mappings");
  }

  @Test
  void mappingsDecideNamesAndTypes() throws IOException {
    mappings =
        "{\"properties\":{\"stock\":{\"type\":\"long\"},\"day\":{\"type\":\"date\"},\"at\":{\"type\":\"geo_point\"}}}";
    assertThat(
            readText(
                "a.csv",
                "Stock,day,at.lat,at.lon\n12.0,2024-02-01 10:30,52.5,13.4\n1.5,,,\n1,45323,,"))
        .satisfiesExactly(
            row ->
                assertThat(row)
                    .isEqualTo(
                        "index {}"
                            + " {'stock':12,'day':'2024-02-01T10:30:00','at':{'lat':52.5,'lon':13.4}}"),
            row -> assertThat(row).contains("line 3", "a whole number"),
            row -> assertThat(row).contains("line 4", "45323"));
  }

  @Test
  void aFileWhoseRowsCannotBeToldApartIsRefused() throws IOException {
    assertThatThrownBy(() -> readText("a.csv", "a,b\n1,2\n\"open,3\n\"x\",4"))
        .hasMessageContainingAll("line 3", "quote");
    assertThatThrownBy(() -> readText("a.csv", "Report\na,b\n1,2"))
        .hasMessageContainingAll("line 1", "--skip-lines");
    assertThat(readText("a.csv", "Report\na,b\n1,2", "--skip-lines", "1"))
        .containsExactly("index {} {'a':1,'b':2}");
  }

  @Test
  void anotherEncodingMustBeNamed() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "title\ncafé", ISO_8859_1);
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("--encoding");
    assertThat(readFile(file, "--encoding", "windows-1252"))
        .containsExactly("index {} {'title':'café'}");
  }

  @Test
  void readsCompressedDocuments() throws IOException {
    Path file = directory.resolve("a.ndjson.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(
          "\ufeff{\"k\":7,\"price\":20}\r\n\r\n{broken\r\n{\"price\":19.99}".getBytes(UTF_8));
    }
    assertThat(readFile(file, "--id-field", "k"))
        .satisfiesExactly(
            row -> assertThat(row).isEqualTo("index {'_id':'7'} {'k':7,'price':20}"),
            row -> assertThat(row).startsWith("line 3: \"{broken\""),
            row -> assertThat(row).startsWith("line 4: the id field [k]"));
    assertThat(newFields).isEqualTo(Map.of("price", "double"));
  }

  @Test
  void actionLinesResumeAfterABadOne() throws IOException {
    String text =
        """
        {"index":{"_id":"a","_index":"items"}}
        {"n":1}
        {"index":{"_id":"b"}}
        {"delete":{"_id":"c"}}
        {"upsert":{"_id":"d"}}
        {"update":{"_id":"a"}}
        {"doc":{"n":2}}
        """;
    assertThat(readText("a.ndjson", text))
        .satisfiesExactly(
            row -> assertThat(row).isEqualTo("index {'_id':'a'} {'n':1}"),
            row -> assertThat(row).startsWith("line 3: the action line is not followed"),
            row -> assertThat(row).isEqualTo("delete {'_id':'c'} null"),
            row -> assertThat(row).startsWith("line 5:"),
            row -> assertThat(row).isEqualTo("update {'_id':'a'} {'doc':{'n':2}}"));
  }
}
