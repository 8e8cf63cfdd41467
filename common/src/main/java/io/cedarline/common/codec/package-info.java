/**
 * The binary encoding of log entries, stored values and messages. Readers check every length
 * against the remaining input, so damaged input raises {@code CorruptDataException} before it can
 * cause a large allocation.
 */
package io.cedarline.common.codec;
