package io.cedarline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose columns spell numbers and dates in different ways. */
class ColumnSpellingTest extends InputFixture {
  private static final String COMMA = "--decimal-separator=comma";

  @Test
  void refusesASeparatorForTheWholeFileThatAColumnDisproves() throws IOException {
    String content = "km;lat~45.000;13.405~3;52.5200~4;48.1";
    assertThatThrownBy(() -> readContent(content, COMMA))
        .hasMessageContainingAll("line 3", "52.5200", "'lat=point'", "No row was written");
    assertThat(readContent(content, "--decimal-separator=km=comma"))
        .startsWith("index {} {'km':45000,'lat':13.405}");
  }

  @Test
  void aFileWithBothSeparatorsNeedsAnOptionForEachAmbiguousColumn() {
    assertThatThrownBy(
            () -> readContent("lat;lon~52.52;13.405", COMMA, "--decimal-separator=lat=point"))
        .hasMessageContainingAll("ambiguous", "'lon=point'");
    assertThatThrownBy(() -> readContent("km,lon~45.000,13.405", "--decimal-separator=km=comma"))
        .hasMessageContainingAll("ambiguous", "'lon=point'");
  }

  @Test
  void aDateFormatLeavesTheColumnsThatItDoesNotMatch() throws IOException {
    assertThat(
            readContent(
                "a,b,c,d~01/02/2024,31 Jan 2024,2024/01/31,31-Jan-24", "--date-format=M/d/yyyy"))
        .containsExactly(
            "index {} {'a':'2024-01-02','b':'2024-01-31','c':'2024-01-31','d':'31-Jan-24'}");
    assertThat(warnings).singleElement().asString().contains("[d]", "--date-format");
  }

  @Test
  void refusesADateFormatForTheWholeFileThatAColumnDisproves() throws IOException {
    String content = "a,b~01/02/2024,01/02/2024~,25/12/2024";
    assertThatThrownBy(() -> readContent(content, "--date-format=M/d/yyyy"))
        .hasMessageContainingAll("line 3", "'b=d/M/yyyy'");
    assertThat(readContent(content, "--date-format=M/d/yyyy", "--date-format=b=d/M/yyyy"))
        .startsWith("index {} {'a':'2024-01-02','b':'2024-02-01'}");
  }

  @Test
  void aDateFormatTakesPrecedenceOverIso() throws IOException {
    assertThat(readContent("a~2024-01-02", "--date-format=yyyy-dd-MM"))
        .containsExactly("index {} {'a':'2024-02-01'}");
    String content = "a~2024-01-02~2024-01-31";
    assertThatThrownBy(() -> readContent(content, "--date-format=yyyy-dd-MM"))
        .hasMessageContaining("contradicts");
    assertThat(readContent(content, "--date-format=a=yyyy-dd-MM").getLast()).startsWith("line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"M/d/y", "M/d/u", "a=M/d/y"})
  void refusesAYearWithoutACentury(String pattern) throws IOException {
    assertThatThrownBy(() -> readContent("a~1/31/24", "--date-format", pattern))
        .hasMessageContainingAll("line 2", "century", "yy");
    assertThat(readContent("a~1/31/2024~1/31/0024", "--date-format", pattern))
        .containsExactly("index {} {'a':'2024-01-31'}", "index {} {'a':'0024-01-31'}");
  }

  @Test
  void aNumberHasOneKindOfGroupSeparator() throws IOException {
    assertThat(readContent("a;b~1 234,567;1 234.567~2.5;"))
        .containsExactly("index {} {'a':1234.567,'b':1234.567}", "index {} {'a':2.5}");
  }

  @Test
  void asksWhetherAColumnHoldsAddressesOrNumbers() throws IOException {
    String content = "host,weight~192.168.100.101,1.250";
    assertThatThrownBy(() -> readContent(content))
        .hasMessageContainingAll("[host]", "IP addresses", "--mappings");
    assertThat(readContent("a~1.200.000.000~1.300.000.000"))
        .startsWith("index {} {'a':1200000000}");
    mappings = "{'properties':{'host':{'type':'ip'}}}";
    assertThat(readContent(content))
        .containsExactly("index {} {'host':'192.168.100.101','weight':1.25}");
  }

  @Test
  void readsAPlusSignUnlessTheColumnCanHoldPhoneNumbers() throws IOException {
    assertThat(readContent("a,b,phone~+1.5,+3,+4915112345678~+3,-2,+1.5551234567"))
        .startsWith("index {} {'a':1.5,'b':3,'phone':'+4915112345678'}");
    assertThat(newFields).hasToString("{a=double, b=long, phone=text}");
    assertThat(warnings).singleElement().asString().contains("[phone]", "--mappings");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5 ", " 007", "\u20031.5"})
  void checksAQuotedNumberWithWhitespace(String value) throws IOException {
    mappings = "{'properties':{'a':{'type':'long'}}}";
    assertThat(readContent("{'a':'" + value + "'}").getFirst()).contains("line 1", "would drop");
  }

  @Test
  void aSubsetOfAFileWithBothSeparatorsKeepsItsValues() throws IOException {
    String subset = "price,lat,day~1.200,13.405,01/02/2024";
    String advice =
        scanFile(writeContent(subset + "~'12,50',52.52,25/12/2024"))
            .describeSubsetOptions(new FieldMappings(parseJson(mappings)));
    String[] options = advice.replace("the same options plus ", "").replace("'", "").split(" ", -1);
    assertThat(readContent(subset, options))
        .containsExactly("index {} {'price':1200,'lat':13.405,'day':'2024-02-01'}");
  }

  @Test
  void refusesInvalidArguments() {
    assertThatThrownBy(() -> readContent("a~1", "--date-format=b=yyyyMMdd"))
        .hasMessageContainingAll("[b]", "not among the columns");
    assertThatThrownBy(() -> readContent("a~1", "--decimal-separator=a=dot"))
        .hasMessageContaining("point or comma");
    assertThatThrownBy(() -> readContent("a~1", COMMA, "--decimal-separator=point"))
        .hasMessageContaining("second value");
  }
}
