/** Compiles a query tree into a Lucene query for one schema and one reader. */
package io.cedarline.search.compile;
