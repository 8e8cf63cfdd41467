/** Runs a search over the shards of one node, and orders the hits of several nodes. */
package io.cedarline.search.execution;
