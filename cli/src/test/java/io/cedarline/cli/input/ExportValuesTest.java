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
        .hasMessageContainingAll("[mileage]", "--decimal-separator comma");
    assertThat(readContent(content, "--decimal-separator", "comma").getFirst())
        .contains("'mileage':45000");
  }
}
