/**
 * Uncompressed, in-memory copies of parts of Lucene's segments: postings, columns, and postings
 * partitioned by how well they can rank. A search loads what it needs, within a node's budget. All
 * of it is derived from immutable segment data, so it survives refreshes and ignores deletes.
 */
package io.cedarline.search.resident;
