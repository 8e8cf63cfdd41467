package io.cedarline.raft;

/**
 * The result of ReadIndex. Every read whose id is at most {@code readId} is linearizable once the
 * state machine has applied {@code index}.
 */
public record ConfirmedRead(long readId, long index) {}
