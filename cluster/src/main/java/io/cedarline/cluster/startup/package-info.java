/** Decides when a node that has started takes clients, searches and leaderships. */
package io.cedarline.cluster.startup;
