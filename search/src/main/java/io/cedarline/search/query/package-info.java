/** The query language as an immutable tree, and its parser. It knows nothing of mappings. */
package io.cedarline.search.query;
