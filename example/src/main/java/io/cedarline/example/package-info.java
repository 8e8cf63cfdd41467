/** Worked examples of the Java client, which write a feed's output to SQL exactly once. */
package io.cedarline.example;
