/**
 * Marks the terms of a query in a hit's fields. The index holds neither sources nor offsets, so
 * each value is analysed again from the fetched source.
 */
package io.cedarline.search.highlight;
