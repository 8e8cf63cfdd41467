package io.cedarline.search.aggregation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.runtime.MemoryReservation;
import java.util.List;

/**
 * The output of one collector. Layout: format version, the list of fields, and the list of
 * partials, one for each top-level aggregation. Release 0.3.0 also sends this layout as version 1.
 */
record NodeResult(List<FieldSummary> fields, List<Partial> partials) {
  private static final int FORMAT_VERSION = 2;

  /** Reserves the heap of the result, and of merging it, while it decodes {@code bytes}. */
  static NodeResult decode(byte[] bytes, MemoryReservation memory) {
    memory.reserve(2L * bytes.length);
    BinaryReader input = new BinaryReader(bytes);
    input.readVersion("aggregation result", 1, FORMAT_VERSION);
    NodeResult result =
        new NodeResult(
            input.readList(FieldSummary::read),
            input.readList(item -> Partial.read(item, 0, memory)));
    input.expectEnd();
    return result;
  }

  void write(BinaryWriter output) {
    output
        .writeByte(FORMAT_VERSION)
        .writeList(fields, FieldSummary::write)
        .writeList(partials, Partial::write);
  }
}
