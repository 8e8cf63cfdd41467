package io.cedarline.shard;

/** Observes the local replicas. Called on a replica's event loop, so it must return at once. */
public interface ShardListener {
  /** The replica was opened or closed, or started or stopped leading. A split closes the parent. */
  default void onRoleChange(ShardReplica replica) {}

  /** The replica applied entries, so its feed state may have changed. */
  default void onApply(ShardReplica replica) {}
}
