package io.cedarline.server.metrics;

import io.cedarline.http.ResponseObserver;
import io.cedarline.http.Route;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Counts and times responses. Labels come from the route's declaration and never from the request,
 * so no client can add series. Thread-safe.
 */
final class RequestMetrics implements ResponseObserver {
  private static final String NO_ROUTE = "none";
  private static final double NANOS_PER_SECOND = 1e9;

  private final Histogram durations;
  private final Counter errors;

  RequestMetrics(PrometheusRegistry registry) {
    durations =
        Histogram.builder()
            .name("cedarline_http_request_duration_seconds")
            .help("Time from a request's headers to its response.")
            .labelNames("route")
            .classicOnly()
            .classicUpperBounds(
                0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10)
            .withoutExemplars()
            .register(registry);
    errors =
        Counter.builder()
            .name("cedarline_http_errors_total")
            .help("Responses with a status of 400 or above.")
            .labelNames("route", "status")
            .withoutExemplars()
            .register(registry);
  }

  @Override
  public void recordResponse(@Nullable Route route, int status, long elapsedNanos) {
    String routeName = route == null ? NO_ROUTE : route.name();
    if (route != null) {
      durations.labelValues(routeName).observe(elapsedNanos / NANOS_PER_SECOND);
    }
    if (status >= 400) {
      errors.labelValues(routeName, Integer.toString(status)).inc();
    }
  }
}
