/** The ordered key-value store that holds the documents and retry outcomes of a node's shards. */
package io.cedarline.storage.document;
