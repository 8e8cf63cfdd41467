/**
 * The Raft logs of all groups on a node. Changes become durable in one shared write-ahead log.
 * Checkpoints move entries from memory to per-group segment files, and record all other state in a
 * manifest.
 */
package io.cedarline.storage.log;
