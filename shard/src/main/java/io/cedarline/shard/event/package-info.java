/** The events that a shard's log records, and from which every feed is derived. */
package io.cedarline.shard.event;
