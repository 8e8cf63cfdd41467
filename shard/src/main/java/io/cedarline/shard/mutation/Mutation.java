package io.cedarline.shard.mutation;

import io.cedarline.shard.event.Origin;

/** A change to one document that a shard leader evaluates. */
public sealed interface Mutation permits ClientMutation, HousekeepingMutation {
  String documentId();

  Origin getOrigin();
}
