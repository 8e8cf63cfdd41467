/**
 * Prometheus metrics. A node reports only what it knows locally, so a scrape works in a partition.
 * Only request metrics and counters are updated as work happens; a scrape computes the rest.
 */
package io.cedarline.server.metrics;
