package io.cedarline.feed.pull;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ConsumerConfig.KeyedFeed;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedTimeline;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.RestoredBacklog;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ResolutionScope.Cause;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;
import org.jspecify.annotations.Nullable;

/**
 * A pull client's position. Its text form is signed, so that a commit can release only history that
 * a read has returned. It is unpadded URL-safe Base64 of:
 *
 * <pre>
 * version (1 byte), index UUID, consumer UUID, scope, positions, from version 2 the epoch ids,
 * the former cursors and the id of the first read,
 * the first 16 bytes of the HMAC-SHA256 of all that, keyed by the consumer's cursor key
 * </pre>
 *
 * @param scope the hashes that the client reads: all, or one slice
 * @param positions within {@code scope}; a gap, left by a shard that has not answered yet, stands
 *     for the consumer's start if there are {@code formerCursors}, and otherwise for the position
 *     that is committed when the shard first sees {@code firstReadId}
 * @param epochIds for each position, the {@code Epochs} id of the event before it; a gap for a
 *     position that was read at feature level 1
 * @param formerCursors the cursors from before a restore that this one continues
 * @param firstReadId positive if {@code positions} has a gap, except from feature level 1;
 *     otherwise {@link #NO_READ_ID}
 */
public record FeedCursor(
    HashRange scope,
    RangePositions positions,
    RangePositions epochIds,
    FormerCursors formerCursors,
    long firstReadId) {
  static final long NO_READ_ID = 0;

  private static final int FORMAT_VERSION = 2;
  private static final int SIGNATURE_BYTES = 16;
  private static final int MAX_TEXT_LENGTH = 1 << 20;

  /** A cursor, and the feed that has issued it. */
  private record IssuedCursor(FeedId feed, FeedCursor cursor) {
    FeedCursor convertFor(ConsumerConfig consumer) {
      return feed.equals(consumer.toFeedId())
          ? cursor.applyAdoption(consumer)
          : new FeedCursor(
              cursor.scope,
              RangePositions.EMPTY,
              RangePositions.EMPTY,
              cursor.formerCursors.withCursor(feed, cursor.positions),
              NO_READ_ID);
    }
  }

  public FeedCursor(HashRange scope, RangePositions positions, RangePositions epochIds) {
    this(scope, positions, epochIds, FormerCursors.EMPTY, NO_READ_ID);
  }

  public String encode(ConsumerConfig consumer) {
    int version =
        epochIds.entries().isEmpty()
                && formerCursors.entries().isEmpty()
                && firstReadId == NO_READ_ID
            ? 1
            : FORMAT_VERSION;
    BinaryWriter output = new BinaryWriter().writeByte(version);
    consumer.toFeedId().write(output);
    scope.write(output);
    positions.write(output);
    if (version > 1) {
      epochIds.write(output);
      formerCursors.write(output);
      output.writeVarLong(firstReadId);
    }
    output.writeRawBytes(
        computeSignature(consumer.cursorKey(), output.toByteArray()), 0, SIGNATURE_BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /**
   * Decodes a cursor that was issued for {@code consumer} or one of its former feeds, or throws a
   * 400 that says why not.
   */
  public static FeedCursor decode(String text, ConsumerConfig consumer) {
    return parseText(text, consumer).convertFor(consumer);
  }

  /**
   * Like {@link #decode}, for only {@code slice} unless that is null. It also refuses a cursor of a
   * former feed or of feature level 1 from which a read could miss events.
   */
  static FeedCursor decodeForRead(String text, ConsumerConfig consumer, @Nullable HashRange slice) {
    IssuedCursor issued = parseText(text, consumer);
    FeedCursor cursor = slice == null ? issued.cursor : issued.cursor.restrictTo(slice);
    cursor.checkGaps(consumer);
    List<KeyedFeed> feeds =
        consumer.formerFeeds().stream()
            .dropWhile(former -> !former.id().equals(issued.feed))
            .toList();
    if (!feeds.isEmpty()) {
      cursor = cursor.fillGaps(feeds.getFirst());
      cursor.checkRestoredEvents(consumer.name(), feeds);
      RangePositions verified =
          new RestoredBacklog(consumer)
              .verifyCursor(
                  feeds.getFirst(),
                  cursor.positions,
                  cursor.epochIds,
                  cursor.findDecision(consumer),
                  false);
      cursor = cursor.withPositions(verified, cursor.epochIds);
    }
    return new IssuedCursor(issued.feed, cursor).convertFor(consumer);
  }

  private static IssuedCursor parseText(String text, ConsumerConfig consumer) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createError("it exceeds " + MAX_TEXT_LENGTH + " characters");
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - SIGNATURE_BYTES));
      BinaryReader input = new BinaryReader(content);
      int version = input.readVersion("the cursor", 1, FORMAT_VERSION);
      FeedId feed = FeedId.read(input);
      UUID cursorKey =
          consumer
              .findCursorKey(feed)
              .orElseThrow(
                  () ->
                      createError(
                          "it belongs to another consumer, or to an earlier one named [%s]"
                              .formatted(consumer.name())));
      byte[] signature = Arrays.copyOfRange(bytes, content.length, bytes.length);
      if (!MessageDigest.isEqual(signature, computeSignature(cursorKey, content))) {
        throw createError("it was truncated or modified");
      }
      FeedCursor cursor =
          new FeedCursor(
              HashRange.read(input),
              RangePositions.read(input),
              version > 1 ? RangePositions.read(input) : RangePositions.EMPTY,
              version > 1 ? FormerCursors.read(input) : FormerCursors.EMPTY,
              version > 1 ? input.readVarLong() : NO_READ_ID);
      return new IssuedCursor(feed, cursor);
    } catch (IllegalArgumentException | CorruptDataException | UnsupportedVersionException e) {
      throw createError("it is malformed: " + e.getMessage());
    }
  }

  /**
   * Gives each gap the position that it stood for in {@code feed}, if that was fixed at the backup.
   */
  private FeedCursor fillGaps(KeyedFeed feed) {
    RangePositions filled =
        formerCursors.entries().isEmpty()
            ? positions
            : positions.fillGaps(RangePositions.of(scope, 0));
    RangePositions filledIds = epochIds;
    for (FeedTimeline timeline : feed.timelines()) {
      RangePositions start = timeline.readStarts().findPositions(firstReadId);
      if (!start.entries().isEmpty()) {
        filled = filled.fillGaps(start.restrictTo(timeline.range()));
        filledIds =
            filledIds.fillGaps(timeline.epochs().findIds(start.restrictTo(timeline.range())));
      }
    }
    return withPositions(filled, filledIds);
  }

  private FeedCursor withPositions(RangePositions newPositions, RangePositions newEpochIds) {
    return new FeedCursor(
        scope, newPositions.restrictTo(scope), newEpochIds, formerCursors, firstReadId);
  }

  private @Nullable Action findDecision(ConsumerConfig consumer) {
    return consumer.findResolutionAction(Cause.UNVERIFIED_CURSOR, scope);
  }

  /** A shard checks a position in a gap of the epoch ids, but not one with the initial id. */
  private FeedCursor applyAdoption(ConsumerConfig consumer) {
    return findDecision(consumer) == Action.ADOPT
        ? withPositions(positions, epochIds.fillGaps(RangePositions.of(scope, Epochs.INITIAL_ID)))
        : this;
  }

  /**
   * Throws a 410 if this cursor of the first of {@code feeds} precedes an event that no backup has
   * kept.
   */
  private void checkRestoredEvents(String consumerName, List<KeyedFeed> feeds) {
    boolean hasGap =
        feeds.getFirst().lacksEventsFrom(positions)
            || feeds.stream()
                .skip(1)
                .anyMatch(later -> later.lacksEventsFrom(RangePositions.of(scope, 0)));
    if (hasGap) {
      throw new CedarlineException(
          FeedErrors.HISTORY_TRIMMED,
          "[cursor] is below the position that consumer [%s] had committed at the backup, and the events between them were not restored"
              .formatted(consumerName));
    }
  }

  /** Throws a 409 if a gap would stand for whatever position is committed at each read. */
  private void checkGaps(ConsumerConfig consumer) {
    if (!positions.covers(scope)
        && firstReadId == NO_READ_ID
        && formerCursors.entries().isEmpty()
        && findDecision(consumer) != Action.ADOPT) {
      throw new CedarlineException(
          CursorResolution.UNVERIFIED_CURSOR,
          ("[cursor] was issued at feature level 1 while a shard was unavailable, and has no"
               + " position for it. Use a later cursor. If no later cursor was committed, send %s")
              .formatted(Action.ADOPT.formatRequest(consumer.name())));
    }
  }

  private static byte[] computeSignature(UUID cursorKey, byte[] content) {
    byte[] key = new BinaryWriter().writeUuid(cursorKey).toByteArray();
    byte[] digest = new HmacUtils(HmacAlgorithms.HMAC_SHA_256, key).hmac(content);
    return Arrays.copyOf(digest, SIGNATURE_BYTES);
  }

  /** Returns the part of this cursor for {@code slice}, which must lie within its scope. */
  public FeedCursor restrictTo(HashRange slice) {
    if (!scope.contains(slice)) {
      throw createError("it covers range [%s], but [slice] is range [%s]".formatted(scope, slice));
    }
    return new FeedCursor(
        slice,
        positions.restrictTo(slice),
        epochIds.restrictTo(slice),
        formerCursors.restrictTo(slice),
        firstReadId);
  }

  private static CedarlineException createError(String detail) {
    return new CedarlineException(FeedErrors.INVALID_CURSOR, "invalid [cursor]: " + detail);
  }
}
