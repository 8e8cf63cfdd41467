/** Sequences of {@code cedarline load} commands against a real node. */
package io.cedarline.acceptance.load;
