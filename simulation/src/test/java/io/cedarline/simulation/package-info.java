/**
 * Runs whole nodes, with production code above the disk, network and clock, on one thread in
 * virtual time. A seed determines the cluster, the workload and the faults.
 */
package io.cedarline.simulation;
