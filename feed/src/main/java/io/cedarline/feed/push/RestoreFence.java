package io.cedarline.feed.push;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.common.sink.SinkProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Stops the source of a backup from delivering the events that a restore delivers. A fenced part of
 * the source's cursor has an offset in its position and a flag in its token, so the sink refuses
 * the source's batches, and a restore can still compute the original values.
 *
 * @param stored the sink's answer for the source's cursor
 */
record RestoreFence(BatchResult stored) {
  /** A fenced position stays below 2^53, which every JSON parser reads exactly. */
  private static final long POSITION_OFFSET = 1L << 52;

  /** No epoch id from before the year 2106 has this bit. */
  private static final long TOKEN_FLAG = 1L << 62;

  private record Part(HashRange range, long position, long token) {
    boolean isFenced() {
      return position >= POSITION_OFFSET && (token & TOKEN_FLAG) != 0;
    }
  }

  boolean hasFencedPart() {
    return listParts().stream().anyMatch(Part::isFenced);
  }

  /** Returns the cursor and tokens as the source left them. */
  BatchResult computeOriginal() {
    List<RangePositions.Entry> positions = new ArrayList<>();
    List<RangePositions.Entry> tokens = new ArrayList<>();
    for (Part part : listParts()) {
      long position = part.isFenced() ? part.position - POSITION_OFFSET : part.position;
      long token = part.isFenced() ? part.token & ~TOKEN_FLAG : part.token;
      positions.add(new RangePositions.Entry(part.range, position));
      if (token != SinkBatch.NO_TOKEN) {
        tokens.add(new RangePositions.Entry(part.range, token));
      }
    }
    return new BatchResult(
        stored.accepted(), new RangePositions(positions), new RangePositions(tokens));
  }

  /** Returns one request's batches for the unfenced parts. Each fails if its part has moved. */
  List<SinkBatch> createBatches() {
    return listParts().stream()
        .filter(part -> !part.isFenced())
        .limit(SinkProtocol.MAX_BATCH_COUNT)
        .map(
            part ->
                new SinkBatch(
                    part.range,
                    0,
                    part.position,
                    part.position + POSITION_OFFSET,
                    List.of(),
                    part.token | TOKEN_FLAG))
        .toList();
  }

  private List<Part> listParts() {
    RangePositions tokens =
        Objects.requireNonNullElse(stored.tokens(), RangePositions.EMPTY)
            .fillGaps(RangePositions.of(HashRange.ALL, SinkBatch.NO_TOKEN));
    List<Part> parts = new ArrayList<>();
    for (RangePositions.Entry token : tokens.entries()) {
      for (RangePositions.Entry entry : stored.cursor().restrictTo(token.range()).entries()) {
        parts.add(new Part(entry.range(), entry.position(), token.position()));
      }
    }
    return parts;
  }
}
