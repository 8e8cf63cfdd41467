package io.cedarline.server.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.http.QueryParameters;
import java.util.List;

/**
 * The parameters that change the shape of a search response.
 *
 * @param typedKeys whether an aggregation's name has its type as a prefix
 * @param totalAsNumber whether {@code hits.total} is a number, which must then be exact
 */
record ResponseFormat(boolean typedKeys, boolean totalAsNumber) {
  static final List<String> PARAMETERS = List.of("typed_keys", "rest_total_hits_as_int");

  static ResponseFormat parse(QueryParameters parameters) {
    return new ResponseFormat(
        parameters.getBoolean("typed_keys", false),
        parameters.getBoolean("rest_total_hits_as_int", false));
  }

  /** Makes {@code body} ask for an exact total if this format needs one, and returns it. */
  ObjectNode adaptBody(ObjectNode body) {
    if (totalAsNumber) {
      String tracking = body.path("track_total_hits").asText("true");
      if (!List.of("true", "false", "-1").contains(tracking)) {
        throw new CedarlineException(
            ErrorType.ILLEGAL_ARGUMENT,
            "[rest_total_hits_as_int] requires an exact total, but [track_total_hits] is [%s]"
                .formatted(tracking));
      }
      body.put("track_total_hits", tracking);
    }
    return body;
  }
}
