/**
 * Time, randomness and threads behind interfaces. Cluster logic uses nothing else to get them, so a
 * simulator can run it on one thread in virtual time.
 */
package io.cedarline.common.runtime;
