/** Immutable identifiers of nodes, shards and replicas, and the hash space that shards divide. */
package io.cedarline.common.id;
