/** The durable queue process: a sink for push consumers, and an HTTP API that reads its topics. */
package io.cedarline.queue;
