package io.cedarline.writecoordination;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.shard.Document;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link GetItem}.
 *
 * @param indexName the concrete index, or the requested name if it did not resolve
 * @param document null if it does not exist, or after a failure
 * @param index the index that holds {@code document}, as the get resolved it; null without a
 *     document
 */
public record GetResult(
    String indexName,
    String documentId,
    @Nullable Document document,
    @Nullable CedarlineException failure,
    @Nullable IndexMetadata index) {}
