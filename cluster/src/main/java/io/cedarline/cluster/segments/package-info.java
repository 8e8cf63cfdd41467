/** Describes and merges the segments of an index on all nodes. */
package io.cedarline.cluster.segments;
