package io.cedarline.client.opensearch;

import java.lang.reflect.Field;
import java.util.Objects;
import org.apache.hc.client5.http.impl.async.AsyncHttpRequestRetryExec;
import org.jspecify.annotations.Nullable;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5Transport;

/** Detects whether HttpClient resends requests below a transport. No public API shows that. */
final class AutomaticRetries {
  private AutomaticRetries() {}

  /** Also returns true for a library version whose private fields differ. */
  static boolean mayBeEnabled(ApacheHttpClient5Transport transport) {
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
