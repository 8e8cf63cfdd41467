/** The body of a search request. */
package io.cedarline.search.request;
