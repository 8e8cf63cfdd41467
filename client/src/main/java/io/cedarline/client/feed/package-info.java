/**
 * Pull consumers. {@link io.cedarline.client.feed.FeedProcessor} delivers a feed exactly once to a
 * {@link io.cedarline.client.feed.FeedStore}, which stores its output and the cursor atomically.
 */
package io.cedarline.client.feed;
