/** The {@code completion} suggester, on the weighted FSTs of Lucene's suggest module. */
package io.cedarline.search.completion;
