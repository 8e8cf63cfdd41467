/** Collects the status of every replica, and derives the health of shards and the cluster. */
package io.cedarline.cluster.health;
