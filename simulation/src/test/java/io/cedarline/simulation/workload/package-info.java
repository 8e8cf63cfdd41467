/** Clients, consumers and the operator. They use only the public API of a node. */
package io.cedarline.simulation.workload;
