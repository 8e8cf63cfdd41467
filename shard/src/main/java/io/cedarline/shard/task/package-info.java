/** Timers and background work whose results return to a replica's event loop. */
package io.cedarline.shard.task;
