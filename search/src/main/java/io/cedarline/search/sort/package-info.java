/**
 * The order of hits. After the requested keys, ties break by routing hash and then by id, which
 * every replica agrees on.
 */
package io.cedarline.search.sort;
