/** Drives the Raft core of one replica: log writes, messages, reads, apply and trimming. */
package io.cedarline.replication.group;
