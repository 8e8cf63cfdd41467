package io.cedarline.simulation.history;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A document's state as a get or a search returned it. It must have been current at some time from
 * {@code startNanos} to {@code endNanos}.
 *
 * @param source null if the document was absent
 */
public record ReadRecord(
    String documentId, JsonNode source, long startNanos, long endNanos, Invariant invariant) {}
