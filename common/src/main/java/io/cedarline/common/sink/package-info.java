/**
 * The append protocol between feed publishers and sinks, as docs/sink-protocol.md specifies it.
 * {@link io.cedarline.common.sink.SinkCursor} holds the rule that makes delivery exactly-once.
 */
package io.cedarline.common.sink;
