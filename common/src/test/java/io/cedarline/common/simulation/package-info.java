/**
 * Seeded, single-threaded implementations of the runtime and the transport, in virtual time. The
 * same seed gives the same execution on any machine.
 */
package io.cedarline.common.simulation;
