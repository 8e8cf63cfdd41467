/**
 * The cluster's side of backup and restore. Pages travel in requests and responses; only the client
 * touches the backup's files.
 */
package io.cedarline.cluster.backup;
