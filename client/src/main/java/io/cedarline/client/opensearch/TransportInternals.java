package io.cedarline.client.opensearch;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hc.client5.http.impl.async.AsyncHttpRequestRetryExec;
import org.apache.hc.core5.http.Header;
import org.jspecify.annotations.Nullable;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Transport;

/** Reads the settings of a transport that no public API shows. */
final class TransportInternals {
  private TransportInternals() {}

  /** Returns no header for a library version whose private fields differ. */
  static List<Map.Entry<String, String>> listDefaultHeaders(ApacheHttpClient5Transport transport) {
    try {
      return ((List<?>) Objects.requireNonNull(readField(transport, "defaultHeaders")))
          .stream()
              .map(Header.class::cast)
              .map(header -> Map.entry(header.getName(), String.valueOf(header.getValue())))
              .toList();
    } catch (ReflectiveOperationException | RuntimeException e) {
      return List.of();
    }
  }

  /**
   * Returns whether HttpClient resends requests below {@code transport}, and true for a library
   * version whose private fields differ.
   */
  static boolean mayRetryAutomatically(ApacheHttpClient5Transport transport) {
    try {
      Object client = Objects.requireNonNull(readField(transport, "client"));
      for (Object element = readField(client, "execChain");
          element != null;
          element = readField(element, "next")) {
        if (readField(element, "handler") instanceof AsyncHttpRequestRetryExec) {
          return true;
        }
      }
      return false;
    } catch (ReflectiveOperationException | RuntimeException e) {
      return true;
    }
  }

  private static @Nullable Object readField(Object owner, String name)
      throws ReflectiveOperationException {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field.get(owner);
        }
      }
    }
    throw new NoSuchFieldException(name);
  }
}
