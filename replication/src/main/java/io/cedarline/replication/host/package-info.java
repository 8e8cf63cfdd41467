/**
 * Manages the replicas of one node: start-up, creation, splits, copies and deletion. One control
 * loop orders these changes; Raft messages bypass it.
 */
package io.cedarline.replication.host;
