/**
 * Requests to change a document, and their outcomes. The type of a mutation fixes the origin of its
 * event. All types are immutable.
 */
package io.cedarline.shard.mutation;
