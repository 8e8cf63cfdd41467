/**
 * Connects the feed to cluster metadata and routing: consumer administration, reads and commits.
 */
package io.cedarline.cluster.feed;
