/**
 * The payload of a shard's log entries, and readers of the committed log. An entry records
 * outcomes, not requests, so applying it needs no reads and cannot give another result on another
 * replica.
 */
package io.cedarline.shard.log;
