/** Classifies what the result of a search depends on besides each document's own values. */
package io.cedarline.search.dependency;
