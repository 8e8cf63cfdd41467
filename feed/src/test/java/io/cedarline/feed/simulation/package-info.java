/** Simulated sinks, and a model of shards for testing delivery without consensus or storage. */
package io.cedarline.feed.simulation;
