/** Renders what a node adds to a fetched hit besides its source: highlights and inner hits. */
package io.cedarline.search.detail;
