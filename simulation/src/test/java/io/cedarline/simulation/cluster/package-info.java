/** The simulated machines, their network, and the sink. The scheduler's thread owns all of it. */
package io.cedarline.simulation.cluster;
