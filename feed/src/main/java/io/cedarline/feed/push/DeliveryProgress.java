package io.cedarline.feed.push;

import io.cedarline.common.id.RangePositions;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher knows about one consumer on one shard.
 *
 * @param delivered the position that the sink last reported, or empty
 * @param error why the last attempt failed, or null if it succeeded
 * @param stopped whether delivery cannot continue until the sink's cursor changes
 */
public record DeliveryProgress(RangePositions delivered, @Nullable String error, boolean stopped) {
  public static final DeliveryProgress UNKNOWN =
      new DeliveryProgress(RangePositions.EMPTY, null, false);
}
