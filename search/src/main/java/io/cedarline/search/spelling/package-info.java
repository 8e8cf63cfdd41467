/** The {@code term} and {@code phrase} suggesters. Nodes count terms, and the coordinator ranks. */
package io.cedarline.search.spelling;
