package io.cedarline.common.sink;

import io.cedarline.common.id.RangePositions;

/**
 * A sink's answer to one batch.
 *
 * @param accepted whether the sink appended the batch
 * @param cursor the sink's durable position after the request, for exactly the batch's range
 */
public record BatchResult(boolean accepted, RangePositions cursor) {}
