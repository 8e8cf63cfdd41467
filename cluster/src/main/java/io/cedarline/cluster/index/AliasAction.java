package io.cedarline.cluster.index;

import org.jspecify.annotations.Nullable;

/**
 * One step of an atomic alias update.
 *
 * @param indices an expression of index names and patterns
 * @param alias a name, or for {@code REMOVE} also a pattern; empty for {@code REMOVE_INDEX}
 * @param writeIndex {@code is_write_index} of an {@code ADD}, or null if unset
 * @param mustExist whether a {@code REMOVE} that matches nothing fails the update
 */
public record AliasAction(
    Type type, String indices, String alias, @Nullable Boolean writeIndex, boolean mustExist) {

  /** What an action does. */
  public enum Type {
    ADD,
    REMOVE,
    REMOVE_INDEX
  }
}
