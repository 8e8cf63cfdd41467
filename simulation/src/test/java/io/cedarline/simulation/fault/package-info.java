/** The faults of a simulation. Each one ends by itself after a random time. */
package io.cedarline.simulation.fault;
