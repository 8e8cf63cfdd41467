/** Assembles a node from its ports. The subpackages hold metadata, placement and routing. */
package io.cedarline.cluster;
