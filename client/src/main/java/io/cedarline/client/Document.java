package io.cedarline.client;

import com.fasterxml.jackson.databind.JsonNode;

/** A stored document. {@code seqNo} is the value for {@link Write#withExpectedSeqNo}. */
public record Document(String id, long version, long seqNo, JsonNode source) {}
