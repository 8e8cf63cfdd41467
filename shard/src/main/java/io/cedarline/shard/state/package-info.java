/**
 * The state of a shard apart from its documents: an immutable fold of the log. The leader folds its
 * pending entries with the same code that every replica applies.
 *
 * <p>Narrowing the state to a child's range commutes with the fold. A child that replays its
 * parent's entries after a crash therefore reaches the same state as one that split without a
 * crash.
 */
package io.cedarline.shard.state;
