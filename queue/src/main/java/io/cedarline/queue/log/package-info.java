/**
 * One topic on disk: a checksummed log that holds events and cursors, and an index derived from it.
 */
package io.cedarline.queue.log;
