/**
 * Push delivery. Each node publishes the shards that it leads, and the sink's cursor comparison
 * decides what is new, so a publisher keeps no durable state and needs no lease.
 */
package io.cedarline.feed.push;
