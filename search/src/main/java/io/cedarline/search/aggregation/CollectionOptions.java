package io.cedarline.search.aggregation;

import io.cedarline.common.codec.BinaryWriter;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How all nodes must collect the aggregations of one search.
 *
 * @param requiredKeys the results of {@link Aggregations#findIncompleteKeys} so far. If it is null,
 *     every reported bucket has its sub-aggregations.
 */
public record CollectionOptions(@Nullable Set<String> requiredKeys) {
  public static final CollectionOptions DEFAULT = new CollectionOptions(null);

  static String encodeKey(BucketKey key) {
    BinaryWriter output = new BinaryWriter();
    key.write(output);
    return Base64.getEncoder().encodeToString(output.toByteArray());
  }

  boolean requiresChildren(BucketKey key) {
    return requiredKeys == null
        || (!requiredKeys.isEmpty() && requiredKeys.contains(encodeKey(key)));
  }
}
