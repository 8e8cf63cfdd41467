package io.cedarline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values as databases and spreadsheets export them. */
class ExportValuesTest extends InputFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          'long'    ; a~0012345678905            ; leading zeros
          'integer' ; a~-007                     ; leading zeros
          'double'  ; a~01.10                    ; leading zeros
          'long'    ; {'a':'0012345678905'}      ; leading zeros
          'long'    ; {'a':[1,19.99]}            ; fraction
          'short'   ; {'a':'19.99'}              ; fraction
          'long'    ; {'update':{'_id':'1'}}~{'doc':{},'upsert':{'a':0.5}} ; fraction
          'double'  ; {'a':{'$numberDouble':'Infinity'}} ; finite
          'date'    ; a~0012345678905            ; a date
          'date','format':'yyyy/MM/dd||epoch_millis' ; a~20240131 ; format
          """)
  void rejectsAValueThatItsTypeWouldChange(String type, String content, String expectedReason)
      throws IOException {
    mappings = "{'properties':{'a':{'type':" + type + "}}}";
    assertThat(readContent(content))
        .singleElement()
        .asString()
        .startsWith("line")
        .contains("[a]", expectedReason);
  }

  @Test
  void acceptsZerosThatANumberKeeps() throws IOException {
    mappings = "{'properties':{'a':{'type':'long'},'b':{'type':'double'}}}";
    assertThat(readContent("a;b~0;-0,50")).containsExactly("index {} {'a':0,'b':-0.5}");
    assertThat(readContent("{'a': [20.0,'0'], 'b': '0.5'}"))
        .containsExactly("index {} {'a': [20.0,'0'], 'b': '0.5'}");
  }

  @Test
  void aZeroDateIsAMissingValue() throws IOException {
    mappings = "{'properties':{'b':{'type':'date','format':'dd.MM.yy'},'ip':{'type':'ip'}}}";
    assertThat(
            readContent(
                "a,b,c,ip,note~0000-00-00 00:00:00,0000-00-00,0000-00-00 00:00:00.000,NULL,\\N"
                    + "~2024-01-31 10:30:00,31.01.24,\\N,10.0.0.1,Null and void"))
        .containsExactly(
            "index {} {}",
            "index {} {'a':'2024-01-31T10:30:00','b':'31.01.24','ip':'10.0.0.1','note':'Null and"
                + " void'}");
    assertThat(newFields).hasToString("{a=date, note=text}");
  }

  @Test
  void aZeroDateInJsonIsNullUnlessItsFieldIsText() throws IOException {
    mappings = "{'properties':{'b':{'type':'date'},'c':{'type':'keyword'}}}";
    assertThat(
            readContent(
                "{'a':'0000-00-00','b':['0000-00-00 00:00:00'],'c':'0000-00-00','d':'0000-00-00'}"
                    + "~{'a':'2024-01-31'}"))
        .startsWith("index {} {'a':null,'b':[null],'c':'0000-00-00','d':null}");
    assertThat(newFields).isEmpty();
  }

  @Test
  void readsTheBooleansAndTimesOfPostgresql() throws IOException {
    mappings = "{'properties':{'mapped':{'type':'boolean'}}}";
    assertThat(
            readContent(
                "sold,mapped,sex,single,at~f,t,f,f,2024-01-31 10:30:00.5+01~t,t,f,f,~\\N,t,m,f,"))
        .startsWith(
            "index {}"
                + " {'sold':false,'mapped':true,'sex':'f','single':'f','at':'2024-01-31T10:30:00.5+01:00'}",
            "index {} {'sold':true,'mapped':true,'sex':'f','single':'f'}");
    assertThat(warnings).singleElement().asString().contains("[single]", "boolean");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                               | price,price.net~1,2
          {}                                               | price.net.eur,price~1,2
          {'price':{'type':'long'}}                        | price.net~1
          {'price':{'properties':{'net':{'type':'long'}}}} | price~1
          {}                                               | {'price':1,'price.net':2}
          {}                                               | {'price':1}~{'price':{'net':2}}
          """)
  void namesBothSidesOfAConflictBetweenAValueAndAnObject(String properties, String content) {
    mappings = "{'properties':" + properties + "}";
    assertThatThrownBy(() -> readContent(content))
        .hasMessageFindingMatch("price[\\]\"]")
        .hasMessageContainingAll("price.net", "rename one", "No row was written");
  }

  @Test
  void unwrapsExtendedJson() throws IOException {
    assertThat(
            readContent(
                "{'_id':{'$oid':'65b9f0'},'a':{'$date':'2024-01-31T10:30:00Z'},"
                    + "'b':{'$date':{'$numberLong':'-86400000'}},'c':{'$date':1706697000500},"
                    + "'d':[{'n':{'$numberLong':'9007199254740993'}}],'e':[{'$numberInt':'7'}],"
                    + "'f':{'$numberDecimal':'19.90'},'g':{'$numberDouble':'NaN'},"
                    + "'h':{'$binary':{'base64':'yO2rw/c4TKO2jauSqRR4ow==','subType':'04'}},"
                    + "'i':{'$ref':'x'},'j':1.10}"))
        .containsExactly(
            "index {'_id':'65b9f0'} {'a':'2024-01-31T10:30:00Z','b':'1969-12-31T00:00:00Z',"
                + "'c':'2024-01-31T10:30:00.500Z','d':[{'n':9007199254740993}],'e':[7],'f':19.90,"
                + "'g':null,'h':'c8edabc3-f738-4ca3-b68d-ab92a91478a3','i':{'$ref':'x'},'j':1.10}");
    assertThat(readContent("{'delete':{'_id':{'$oid':'65b9f0'}}}"))
        .containsExactly("delete {'_id':'65b9f0'} null");
    readContent("{'p':{'$numberInt':'20'}}~{'p':{'$numberDouble':'19.99'}}");
    assertThat(newFields).hasToString("{p=double}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"19,99", "1.234,5", "19,99 €"})
  void aDecimalCommaInAnotherColumnMakesAPointAmbiguous(String price) throws IOException {
    String content = "price,mileage~'" + price + "',45.000";
    assertThatThrownBy(() -> readContent(content))
        .hasMessageContainingAll("[mileage]", "--decimal-separator 'mileage=comma'");
    assertThat(readContent(content, "--decimal-separator", "comma").getFirst())
        .contains("'mileage':45000");
  }

  @Test
  void reportsAnIntegerThatASpreadsheetRounded() throws IOException {
    mappings = "{'properties':{'barcode':{'type':'long'}}}";
    assertThat(readContent("barcode;code~4,00638E+12;4E+12~1e+11;1,5~1,23456789012E+11;2~1E+05;3"))
        .endsWith(
            "index {} {'barcode':100000000000,'code':1.5}",
            "index {} {'barcode':123456789012,'code':2}",
            "index {} {'barcode':100000,'code':3}")
        .first()
        .asString()
        .contains("line 2", "[barcode]", "rounded");
    assertThat(warnings).singleElement().asString().contains("[code]", "rounded");
  }

  @Test
  void asksWhetherACommaBesideADecimalPointSeparatesAList() throws IOException {
    String content = "tags,price~'10,20',19.99~30,5";
    assertThatThrownBy(() -> readContent(content))
        .hasMessageContainingAll("[tags]", "lists", "--mappings");
    assertThat(readContent("price;lat~10,20;52.5"))
        .containsExactly("index {} {'price':10.2,'lat':52.5}");
    mappings = "{'properties':{'tags':{'type':'keyword'}}}";
    assertThat(readContent(content)).startsWith("index {} {'tags':'10,20','price':19.99}");
    mappings = "{'properties':{'tags':{'type':'double'}}}";
    assertThat(readContent(content)).startsWith("index {} {'tags':10.2,'price':19.99}");
  }

  @Test
  void readsAnExponentWithThreeDigits() throws IOException {
    assertThat(readContent("p~1.5e-300")).containsExactly("index {} {'p':1.5E-300}");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          2024-01-31 10:30:00.5 UTC,      2024-01-31T10:30:00.5
          2024-01-31 10:30:00.000 +0530,  2024-01-31T10:30:00+05:30
          2024-01-31 10:30:00 -05:00,     2024-01-31T10:30:00-05:00
          0001-01-01 12:00:00+00:53:28,   0001-01-01T12:00:00+00:53:28
          2024-01-31T10:30-05:00,         2024-01-31T10:30:00-05:00
          """)
  void readsTheOffsetOfATime(String cell, String expected) throws IOException {
    assertThat(readContent("at~" + cell)).containsExactly("index {} {'at':'" + expected + "'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"31.01.2024 10:00-12:00", "2024-01-31 9:00 -11:30"})
  void aTimeRangeIsNotAnOffset(String cell) throws IOException {
    assertThat(readContent("at~" + cell)).containsExactly("index {} {'at':'" + cell + "'}");
    assertThat(warnings).singleElement().asString().contains("[at]", "--date-format");
    assertThat(readContent("at~2024-01-31 10:00-05:00", "--date-format", "yyyy-MM-dd HH:mmXXX"))
        .containsExactly("index {} {'at':'2024-01-31T10:00:00-05:00'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1/31/24", "31-Jan-24", "31.01.24 10:30", "2024-01-31 10:30:00 PST"})
  void warnsAboutDatesThatAreLoadedAsText(String cell) throws IOException {
    readContent("at,version,ip~" + cell + ",1.2.30,10.10.10.1");
    assertThat(warnings).singleElement().asString().contains("[at]", "--date-format");
  }

  @Test
  void stopsAtATwoDigitYearThatCanBeInEitherCentury() throws IOException {
    assertThat(readContent("at,note~1/31/24,a~1/31/29,1/31/85", "--date-format", "M/d/yy"))
        .endsWith("index {} {'at':'2029-01-31','note':'1/31/85'}");
    assertThat(readContent("at~1/31/2085", "--date-format", "M/d/yyyy"))
        .containsExactly("index {} {'at':'2085-01-31'}");
    assertThatThrownBy(() -> readContent("at~1/31/24~1/31/85", "--date-format", "M/d/yy"))
        .hasMessageContainingAll("line 3", "[at]", "century", "No row was written");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2024-01-00", "2024-02-31", "2024-01-31TBD", "2024/00/00"})
  void anInvalidFirstDateDoesNotDecideTheTypeOfAJsonField(String value) throws IOException {
    readContent("{'at':['" + value + "','2024-01-31','2024-02-01']}");
    assertThat(newFields).hasToString("{at=date}");
  }

  @Test
  void namesBothIdsOfADocument() throws IOException {
    assertThat(readContent("{'_id':{'$oid':'65b9f0'},'sku':'A'}", "--id-field", "sku"))
        .singleElement()
        .asString()
        .contains("line 1", "[_id]", "--id-field [sku]");
  }

  @Test
  void aSubsetOfTheRowsNeedsTheDecimalCommaThatOtherRowsProved() throws IOException {
    assertThat(
            scanFile(writeContent("name,price~a,'12,50'~b,1.200"))
                .describeSubsetOptions(new FieldMappings(parseJson(mappings))))
        .contains("--decimal-separator 'price=comma'");
    assertThat(
            scanFile(writeContent("name,price~a,12.50~b,1.200"))
                .describeSubsetOptions(new FieldMappings(parseJson(mappings))))
        .isEqualTo("the same options");
  }
}
