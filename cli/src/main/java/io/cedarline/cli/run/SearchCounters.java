package io.cedarline.cli.run;

import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The search counters of {@code /_metrics}, summed over nodes, without prefix and suffix. */
record SearchCounters(SortedMap<String, Double> valuesByName) {
  private static final Pattern SAMPLE =
      Pattern.compile("^cedarline_(search\\w*)_total (\\S+)$", Pattern.MULTILINE);

  /** A server without that endpoint, such as OpenSearch, has no counters. */
  static SearchCounters fetch(List<ApiClient> nodes) throws IOException {
    SortedMap<String, Double> values = new TreeMap<>();
    for (ApiClient node : nodes) {
      ApiResponse response = node.get("/_metrics");
      if (response.isSuccessful()) {
        SAMPLE
            .matcher(response.getText())
            .results()
            .forEach(
                sample ->
                    values.merge(sample.group(1), Double.valueOf(sample.group(2)), Double::sum));
      }
    }
    return new SearchCounters(values);
  }

  Map<String, Double> subtract(SearchCounters earlier) {
    Map<String, Double> increases = new TreeMap<>(valuesByName);
    increases.replaceAll((name, value) -> value - earlier.valuesByName.getOrDefault(name, 0.0));
    return increases;
  }
}
