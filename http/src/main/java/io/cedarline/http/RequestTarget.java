package io.cedarline.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.text.Utf8;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;

/**
 * The path and query of a request line.
 *
 * @param path as it was sent
 * @param segments decoded after splitting, so that {@code %2F} stays inside its segment
 */
record RequestTarget(String path, List<String> segments, QueryParameters parameters) {
  private static final PercentCodec PATH_CODEC = new PercentCodec(new byte[0], false);
  private static final PercentCodec QUERY_CODEC = new PercentCodec(new byte[0], true);

  /** Parses {@code uri}, which has one character for each byte received. */
  static RequestTarget parse(String uri) {
    int queryStart = uri.indexOf('?');
    String path = queryStart < 0 ? uri : uri.substring(0, queryStart);
    String query = queryStart < 0 ? "" : uri.substring(queryStart + 1);
    return new RequestTarget(path, parseSegments(path), parseQuery(query));
  }

  private static List<String> parseSegments(String path) {
    List<String> segments = new ArrayList<>();
    int start = path.startsWith("/") ? 1 : 0;
    while (start < path.length()) {
      int separator = path.indexOf('/', start);
      int end = separator < 0 ? path.length() : separator;
      segments.add(decode(PATH_CODEC, path.substring(start, end)));
      start = end + 1;
    }
    return segments;
  }

  private static QueryParameters parseQuery(String query) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = decode(QUERY_CODEC, parts[0]);
      String value = parts.length == 2 ? decode(QUERY_CODEC, parts[1]) : "";
      String previousValue = values.put(name, value);
      if (previousValue != null && !previousValue.equals(value)) {
        throw new CedarlineException(
            ErrorType.ILLEGAL_ARGUMENT, "parameter [" + name + "] has more than one value");
      }
    }
    return new QueryParameters(values);
  }

  private static String decode(PercentCodec codec, String text) {
    if (text.chars().allMatch(c -> c < 0x80 && c != '%' && c != '+')) {
      return text;
    }
    String subject = "URI component [" + text + "]";
    try {
      byte[] bytes = codec.decode(text.getBytes(ISO_8859_1));
      return Utf8.decode(bytes, ErrorType.ILLEGAL_ARGUMENT, subject);
    } catch (DecoderException e) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, subject + " has an invalid percent-encoding", e);
    }
  }
}
