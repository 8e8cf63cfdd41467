/** Tests of the Java client, its worked example and the Kafka relay, on real processes. */
package io.cedarline.acceptance.client;
