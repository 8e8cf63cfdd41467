/** What a shard logs about its feed consumers, whose positions hold back trimming. */
package io.cedarline.shard.consumer;
