/**
 * {@code cedarline load}. Rows are sent in batches, one batch at a time and each as parallel bulks.
 * A checkpoint names the batch in flight and its idempotency keys before the batch is sent, so a
 * load that is killed repeats exactly those requests.
 */
package io.cedarline.cli.load;
