/** Whole clusters of production nodes on simulated time, disks and network. */
package io.cedarline.cluster.simulation;
