/**
 * {@code cedarline load}. Rows are sent in batches, one batch at a time and each as parallel bulks.
 * A checkpoint names the batch in flight and its idempotency keys before the batch is sent, so a
 * load that is killed repeats exactly those requests. Rows without ids get theirs from the file's
 * content, and the index records which such files it has.
 */
package io.cedarline.cli.load;
