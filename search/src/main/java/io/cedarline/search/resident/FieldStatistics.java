package io.cedarline.search.resident;

/** How many documents have terms in a field, and how many in all. Deleted documents count. */
public record FieldStatistics(long documentCount, long tokenCount) {}
