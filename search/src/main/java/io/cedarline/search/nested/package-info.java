/**
 * Finds the Lucene documents of nested objects. A source is one block of documents, in which every
 * object follows the objects inside it, so that the root is the last.
 */
package io.cedarline.search.nested;
