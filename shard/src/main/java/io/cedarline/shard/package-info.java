/**
 * A shard replica: the state machine behind one replicated log. The types in this package are what
 * the rest of a node uses; the subpackages evaluate writes, apply entries and do housekeeping.
 */
package io.cedarline.shard;
