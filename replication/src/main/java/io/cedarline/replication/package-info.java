/**
 * Runs Raft groups on one node, for shards and for the metadata. This package is the API; {@code
 * group} drives one replica, {@code copy} transfers replicas, and {@code host} manages their
 * lifecycle.
 */
package io.cedarline.replication;
