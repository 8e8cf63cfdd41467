package io.cedarline.tools.verify.fault;

import java.util.EnumSet;

/** The faults that a local run injects. The target node usually leads a shard. */
public enum Fault {
  KILL_NODE,
  PAUSE_NODE,
  /** With more than three nodes, only some shards lose their majority. */
  KILL_TWO_NODES,
  /** Freezes a node until its shards have other leaders, then kills another as it resumes. */
  PAUSE_THEN_KILL,
  /** Kills all nodes but one, which must then acknowledge nothing. */
  KILL_MAJORITY,
  PAUSE_MAJORITY,
  /** Kills the second node just after the first is back, before it can have caught up. */
  KILL_IN_SUCCESSION,
  /** Kills all nodes and the queue. */
  KILL_ALL,
  KILL_QUEUE,
  PAUSE_QUEUE,
  /** Kills a node and deletes its restart marker, as a reboot of its machine does. */
  REBOOT_NODE,
  REBOOT_ALL,
  WIPE_DISK,
  /** Restores an earlier copy of a node's disk, with or without its restart marker. */
  OLD_DISK,
  /** Stops each node in turn with SIGTERM. */
  ROLLING_RESTART,
  /** Cuts one node off from the others. Clients still reach it. */
  ISOLATE_NODE,
  /** Cuts off the largest minority, which from five nodes on holds the majority of some shard. */
  ISOLATE_MINORITY,
  /** Kills all nodes that have only the role {@code search}. */
  KILL_SEARCH_NODES,
  WIPE_SEARCH_NODES,
  PAUSE_SEARCH_NODE,
  ISOLATE_SEARCH_NODE,
  OLD_SEARCH_DISK;

  public boolean needsSearchNodes() {
    return EnumSet.range(KILL_SEARCH_NODES, OLD_SEARCH_DISK).contains(this);
  }

  public boolean isPartition() {
    return this == ISOLATE_NODE || this == ISOLATE_MINORITY || this == ISOLATE_SEARCH_NODE;
  }
}
