/** Tests of the documented guarantees and of known failure modes, on simulated nodes. */
package io.cedarline.cluster.guarantees;
