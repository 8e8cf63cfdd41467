/** The keys and values that a shard keeps in the node's document store. All types are immutable. */
package io.cedarline.shard.store;
