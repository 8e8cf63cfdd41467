/** What defines an index, and the limits on what clients may send to one. */
package io.cedarline.common.index;
