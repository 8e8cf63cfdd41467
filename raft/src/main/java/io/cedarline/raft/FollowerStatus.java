package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;

/**
 * What a leader knows about another member.
 *
 * @param matchIndex the highest index known to be durable on the member and equal to the leader's
 * @param active whether the member responded within the longest election timeout
 * @param needsCopy whether the member lacks entries that the leader has trimmed
 */
public record FollowerStatus(
    ReplicaId replica, long matchIndex, boolean active, boolean suspect, boolean needsCopy) {}
