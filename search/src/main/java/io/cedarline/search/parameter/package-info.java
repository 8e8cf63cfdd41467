/** Reads the parameters of mappings, analysis components and aggregations. */
package io.cedarline.search.parameter;
