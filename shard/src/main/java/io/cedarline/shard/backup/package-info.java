/**
 * Exports a shard's documents and outcomes page by page, and imports them through the log without
 * events. No replica keeps state between pages, so both continue through elections and splits.
 */
package io.cedarline.shard.backup;
