package io.cedarline.shard.event;

import java.util.List;

/**
 * A run of a shard's history.
 *
 * @param events the events of every origin whose hash lies in the shard's range, in order;
 *     inherited events of the sibling are left out
 * @param nextSequence the first sequence number that the page does not cover
 */
public record EventPage(List<Event> events, long nextSequence) {}
