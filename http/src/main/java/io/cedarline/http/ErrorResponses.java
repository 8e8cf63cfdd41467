package io.cedarline.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.Futures;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renders failures in the error shape of the OpenSearch API. */
public final class ErrorResponses {
  private static final Logger logger = LoggerFactory.getLogger(ErrorResponses.class);

  private ErrorResponses() {}

  /** Returns the client-visible form of {@code failure}. An unexpected failure is logged. */
  public static CedarlineException toClientError(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (cause instanceof CedarlineException expected) {
      return expected;
    }
    // An executor rejects a request's last step only while the server stops.
    if (!(cause instanceof RejectedExecutionException)) {
      logger.error("a request failed unexpectedly", cause);
    }
    return new CedarlineException(ErrorType.INTERNAL, cause.toString(), cause);
  }

  /** Returns {@code type} and {@code reason}, as in the {@code error} of a bulk item. */
  public static ObjectNode renderCause(CedarlineException error) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", error.getType().name())
        .put("reason", error.getReason());
  }

  /** Returns {@code error} and {@code status}, the whole body of an error response. */
  public static ObjectNode renderBody(CedarlineException error) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ObjectNode details = body.putObject("error");
    details.putArray("root_cause").add(renderCause(error));
    details.setAll(renderCause(error));
    return body.put("status", error.getType().status());
  }

  public static RestResponse createResponse(Throwable failure) {
    CedarlineException error = toClientError(failure);
    RestResponse response = RestResponse.ofJson(error.getType().status(), renderBody(error));
    return error.getType().equals(ErrorType.UNAUTHENTICATED)
        ? response.withHeader("www-authenticate", "Basic realm=\"cedarline\", charset=\"UTF-8\"")
        : response;
  }
}
