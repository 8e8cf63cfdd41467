package io.cedarline.search.aggregation;

import io.cedarline.common.codec.Codec;
import java.util.List;

/**
 * The output of one collector. Layout: format version (1), the list of fields, and the list of
 * partials, one for each top-level aggregation.
 */
record NodeResult(List<FieldSummary> fields, List<Partial> partials) {
  private static final int FORMAT_VERSION = 1;

  static final Codec<NodeResult> CODEC =
      new Codec<>(
          (result, output) ->
              output
                  .writeByte(FORMAT_VERSION)
                  .writeList(result.fields, FieldSummary::write)
                  .writeList(result.partials, Partial::write),
          input -> {
            input.expectVersion("aggregation result", FORMAT_VERSION);
            return new NodeResult(
                input.readList(FieldSummary::read), input.readList(item -> Partial.read(item, 0)));
          });
}
