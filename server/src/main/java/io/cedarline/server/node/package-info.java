/** Assembles a production node: real threads, disk, sockets, RocksDB and Lucene. */
package io.cedarline.server.node;
