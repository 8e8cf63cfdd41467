/**
 * The Java client. Start with {@link io.cedarline.client.CedarlineClient}: it gives every write a
 * dated idempotency key, and retries on any node without applying a write twice.
 */
package io.cedarline.client;
