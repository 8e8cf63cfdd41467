package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Custom analyzers, through {@code _analyze} and through a search. */
class AnalyzeApiIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static ApiResponse send(String method, String path, String body) throws IOException {
    return cluster.getNode(0).getClient().send(method, path, body.replace('\'', '"'));
  }

  @Test
  void analyzesWithoutIndex() throws IOException {
    ApiResponse response =
        send("POST", "/_analyze", "{'analyzer': 'english', 'text': 'The shoes'}");

    assertThat(response.requireSuccess().findValuesAsText("token")).containsExactly("shoe");
    assertStatus(send("POST", "/_analyze", "{'text': 'a', 'explain': true}"), 400);
    assertStatus(send("POST", "/absent/_analyze", "{'text': 'a'}"), 404);
  }

  @Test
  void searchMatchesTheTokensThatAnalyzeShows() throws IOException {
    String definition =
        """
        {'settings': {'number_of_replicas': 0, 'analysis': {
           'filter': {'bikes': {'type': 'synonym', 'synonyms': ['velo => bicycle']}},
           'analyzer': {'listing': {'tokenizer': 'standard', 'filter': ['lowercase', 'asciifolding', 'bikes']}}}},
         'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'listing'}}}}
        """;
    assertStatus(send("PUT", "/listings", definition), 200);
    assertStatus(send("PUT", "/listings/_doc/1?refresh=true", "{'title': 'Vélo rouge'}"), 201);

    ApiResponse tokens =
        send("POST", "/listings/_analyze", "{'field': 'title', 'text': 'Vélo rouge'}");
    ApiResponse hits =
        send("POST", "/listings/_search", "{'query': {'term': {'title': 'bicycle'}}}");

    assertThat(tokens.requireSuccess().findValuesAsText("token"))
        .containsExactly("bicycle", "rouge");
    assertThat(hits.requireSuccess().findValuesAsText("_id")).containsExactly("1");
  }
}
