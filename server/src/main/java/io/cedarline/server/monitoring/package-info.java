/** The REST handlers that describe the cluster: root, nodes, health and the {@code _cat} tables. */
package io.cedarline.server.monitoring;
