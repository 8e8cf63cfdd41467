package io.cedarline.cli.input;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one row writes.
 *
 * @param ids its id; for a malformed row, each text that may be its id
 * @param updatedFields the top-level fields of a partial update, or null if it may change any
 */
public record RowTarget(long line, List<String> ids, @Nullable Set<String> updatedFields) {}
