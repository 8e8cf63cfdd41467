package io.cedarline.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares suggesters and {@code search_as_you_type}; see {@link OpenSearchComparisonIT}. */
@EnabledIfSystemProperty(named = "opensearch.url", matches = ".+")
class SearchBoxComparisonIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static final String INDEX = "cedarline-comparison-search-box";
  private static final String DEFINITION =
      """
      {'settings':{'number_of_shards':%d,'number_of_replicas':0},'mappings':{'properties':{
       'title':{'type':'search_as_you_type'},'shop':{'type':'keyword'},'plain':{'type':'completion'},
       'joined':{'type':'completion','preserve_separators':false,'max_input_length':9},
       'scoped':{'type':'completion','contexts':[{'name':'c','type':'category','path':'shop'}]}}}}
      """;
  private static final List<String> WORDS =
      List.of(
          "lamp", "Lamb", "land", "laptop", "sofa", "soft", "solar", "red", "reed", "żółty", "old");
  private static final List<String> REQUESTS =
      """
      {'suggest':{'s':{'prefix':'%s','completion':{'field':'plain'}}}}
      {'_source':'shop','suggest':{'text':'%s','s':{'completion':{'field':'joined','size':9}}}}
      {'_source':false,'suggest':{'s':{'prefix':'%s','completion':{'field':'plain','skip_duplicates':true}}}}
      {'suggest':{'s':{'prefix':'%s','completion':{'field':'plain','fuzzy':{}}}}}
      {'suggest':{'s':{'prefix':'%s','completion':{'field':'plain','fuzzy':{'fuzziness':2,'prefix_length':0}}}}}
      {'suggest':{'s':{'regex':'%s[a-m]','completion':{'field':'plain'}}}}
      {'suggest':{'s':{'prefix':'%s','completion':{'field':'scoped','contexts':{'c':['s1',{'context':'s2','boost':3}]}}}}}
      {'suggest':{'s':{'prefix':'%s','completion':{'field':'scoped','fuzzy':true,'contexts':{'c':{'context':'s','prefix':true}}}}}}
      {'sort':'_id','query':{'term':{'shop':'s1'}},'suggest':{'s':{'text':'%s','completion':{'field':'plain'}}}}
      {'sort':['_score','_id'],'query':{'multi_match':{'query':'%s','type':'bool_prefix','fields':['title','title._2gram','title._3gram']}}}
      {'sort':'_id','query':{'match_phrase_prefix':{'title':'%s'}}}
      {'sort':['_score','_id'],'query':{'match':{'title._2gram':'%s'}}}
      {'sort':['_score','_id'],'query':{'prefix':{'title':'%s'}}}
      """
          .lines()
          .toList();

  private final ApiClient peer =
      new ApiClient(List.of(URI.create(System.getProperty("opensearch.url"))));
  private final Random random = new Random(1);

  private String createText() {
    return random
        .ints(random.nextInt(1, 5), 0, WORDS.size())
        .mapToObj(WORDS::get)
        .collect(Collectors.joining(" "));
  }

  private void loadIndex() throws Exception {
    peer.send("PUT", "/" + INDEX, DEFINITION.formatted(1).replace('\'', '"')).requireSuccess();
    cluster.createIndex(INDEX, DEFINITION.formatted(3).replace('\'', '"'));
    StringBuilder bulk = new StringBuilder();
    // Prime weights stay distinct under any boost, so that no tie decides the order.
    BigInteger weight = BigInteger.valueOf(100);
    for (int i = 0; i < 300; i++) {
      weight = weight.nextProbablePrime();
      String text = createText();
      bulk.append(
          "{'index':{'_id':'d%d'}}\n{'title':'%s','shop':'s%d','plain':%4$s,'joined':%4$s,'scoped':%4$s}\n"
              .formatted(
                  i,
                  text,
                  random.nextInt(4),
                  "{'input':'%s','weight':%d}".formatted(text, weight)));
    }
    for (ApiClient client : List.of(peer, cluster.getClient())) {
      assertThat(
              client
                  .send(
                      "POST",
                      "/" + INDEX + "/_bulk?refresh=true",
                      bulk.toString().replace('\'', '"'))
                  .requireSuccess()
                  .findValues("error"))
          .isEmpty();
    }
  }

  @AfterEach
  void deleteIndex() throws IOException {
    peer.send("DELETE", "/" + INDEX, null).requireSuccess();
  }

  @Test
  void completesRandomPrefixesAlike() throws Exception {
    loadIndex();
    List<String> differences = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      String text = createText();
      String prefix = text.substring(0, 1 + random.nextInt(text.length()));
      for (String request : REQUESTS) {
        String body = request.formatted(prefix).replace('\'', '"');
        String path = "/" + INDEX + "/_search?typed_keys=true";
        ApiResponse expected = peer.send("POST", path, body);
        ApiResponse actual = cluster.getClient().send("POST", path, body);
        actual.checkSuccess();
        ResponseComparison.findDifference(expected, actual)
            .ifPresent(difference -> differences.add("\nDIFFERENCE " + difference + " in " + body));
      }
    }
    assertThat(differences).isEmpty();
  }
}
