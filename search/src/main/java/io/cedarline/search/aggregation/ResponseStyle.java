package io.cedarline.search.aggregation;

/**
 * The parameters that change the shape of rendered aggregations.
 *
 * @param typedKeys whether a name has its aggregation's type as a prefix
 * @param totalAsNumber whether the total of {@code top_hits} is a number, and not an object
 */
public record ResponseStyle(boolean typedKeys, boolean totalAsNumber) {}
