/**
 * Pull delivery. A coordinator reads every shard from the client's cursor and merges the pages.
 * Reading changes no state; only a commit does.
 */
package io.cedarline.feed.pull;
