/** Selects the parts of a document that a response returns. */
package io.cedarline.search.fetch;
