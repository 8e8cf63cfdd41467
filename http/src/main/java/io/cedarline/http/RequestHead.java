package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request line and headers that have a route and passed its checks. */
record RequestHead(
    HttpRequest message,
    RequestTarget target,
    Router.Match match,
    boolean gzipped,
    Authentication authentication) {
  private static final ErrorType NOT_ACCEPTABLE = new ErrorType(406, "media_type_header_exception");
  private static final ErrorType UNSUPPORTED_ENCODING =
      new ErrorType(415, "unsupported_content_encoding_exception");

  /** None of these can be sent by an HTML form, or across origins without a preflight request. */
  private static final Set<String> MEDIA_TYPES =
      Set.of(
          "application/json",
          "application/x-ndjson",
          "application/vnd.opensearch+json",
          "application/vnd.opensearch+x-ndjson");

  static RequestHead of(
      HttpRequest message, RequestTarget target, Router router, Authentication authentication) {
    Router.Match match = router.findMatch(message.method().name(), target);
    authentication.principal().checkRole(match.route().role());
    List<String> unknownNames =
        target.parameters().values().keySet().stream()
            .filter(name -> !match.route().parameters().contains(name))
            .toList();
    if (!unknownNames.isEmpty()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "request [%s] contains unrecognized parameter%s: %s"
              .formatted(target.path(), unknownNames.size() == 1 ? "" : "s", unknownNames));
    }
    return new RequestHead(message, target, match, isGzipped(message), authentication);
  }

  private static boolean isGzipped(HttpRequest message) {
    String encoding = message.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default ->
          throw new CedarlineException(
              UNSUPPORTED_ENCODING,
              "Content-Encoding [" + encoding + "] is not supported; use gzip or identity");
    };
  }

  /** Checks that this request may have a body, and that the body's type is supported. */
  void checkBodyAllowed() {
    if (!match.route().acceptsBody()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "request ["
              + message.method()
              + " "
              + target.path()
              + "] does not support having a body");
    }
    String contentType = message.headers().get(HttpHeaderNames.CONTENT_TYPE);
    if (contentType == null) {
      throw new CedarlineException(NOT_ACCEPTABLE, "Content-Type header is missing");
    }
    String mediaType = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    if (!MEDIA_TYPES.contains(mediaType) || !isUtf8(HttpUtil.getCharsetAsSequence(contentType))) {
      throw new CedarlineException(
          NOT_ACCEPTABLE,
          "Content-Type header ["
              + contentType
              + "] is not supported; use application/json or application/x-ndjson, in UTF-8");
    }
  }

  private static boolean isUtf8(@Nullable CharSequence charset) {
    return charset == null
        || charset.toString().replaceAll("[\"\\s-]", "").equalsIgnoreCase("utf8");
  }

  /** Tells the route if {@code failure}, which ends this request, is a 429. */
  void reportOverload(Throwable failure) {
    if (failure instanceof CedarlineException error && error.getType().status() == 429) {
      match.route().overloadListener().accept(match.pathParameters());
    }
  }
}
