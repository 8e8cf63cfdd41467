/**
 * Splits, rollover, repair and expiry on real processes. The system properties {@code
 * cedarline.listings} and {@code cedarline.shards} scale these tests.
 */
package io.cedarline.acceptance.housekeeping;
