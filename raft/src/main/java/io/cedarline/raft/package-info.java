/**
 * Raft as a state machine without threads or I/O. A driver feeds it messages, ticks and fsync
 * completions, and carries out the writes and sends that it requests. The driver's thread owns all
 * state of a node, including its roles.
 */
package io.cedarline.raft;
