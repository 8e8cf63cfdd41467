package io.cedarline.shard.log;

import static io.cedarline.common.codec.MessageDamage.damageMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.shard.Document;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.ConsumerRegistration;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.event.EventId;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.log.LogRecord.DocumentEvent;
import io.cedarline.shard.mutation.Fingerprint;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.shard.mutation.ReplicaCounts;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardEntryTest {
  private static final UUID UUID_VALUE = new UUID(3, 4);
  private static final ShardId SHARD = new ShardId(UUID_VALUE, HashRange.ALL);
  private static final byte[] SOURCE = "{}".getBytes(UTF_8);
  private static final RequestKey REQUEST =
      new RequestKey(new IdempotencyKey("key", 1, false), new Fingerprint(5, 6));

  private static byte[] encode(LogRecord... records) {
    return ShardEntry.CODEC.encode(
        new ShardEntry(SHARD, 7, 8, 6, 9, new ReplicaCounts(3, 2), List.of(records)));
  }

  private static byte[] encodeEveryRecordType() {
    ConsumerRegistration consumer =
        new ConsumerRegistration(
            UUID_VALUE, "audit", List.of(Origin.EXPIRY), ConsumerStart.EARLIEST);
    return encode(
        new DocumentEvent(Origin.CLIENT, EventType.UPDATE, "a", 2, REQUEST, true, SOURCE, SOURCE),
        DocumentEvent.ofCopy(Origin.RESHARD, "b", new Document(1, 1, SOURCE)),
        new LogRecord.Marker(Origin.ROLLOVER, SOURCE),
        new LogRecord.KeyOutcome("c", REQUEST, new WriteOutcome.Failed(ErrorType.PARSING, "bad")),
        new LogRecord.Command(new ShardCommand.SetConsumers(3, List.of(consumer))),
        new LogRecord.Command(
            new ShardCommand.Acknowledge(UUID_VALUE, RangePositions.of(HashRange.ALL, 4))),
        new LogRecord.Command(
            new ShardCommand.BeginRollover(new IndexDefinition("i", UUID_VALUE, 1, 2, "{}", "{}"))),
        new LogRecord.Trim(1, 2),
        new LogRecord.AdvanceTime(5),
        new LogRecord.CopyProgress(1, 2),
        new LogRecord.RolloverProgress(2, 3, "failure"),
        new LogRecord.CaptureSlice(new HashRange(1, 2)),
        new LogRecord.Restore(
            new StoreChange(TableKey.ofDocument(UUID_VALUE, "d"), new StoredValue.Tombstone(1, 2))),
        new LogRecord.ReplicaCompared(4),
        new LogRecord.SnapshotCopy(List.of(UUID_VALUE), "e", new Document(1, 1, SOURCE)),
        new LogRecord.SnapshotProgress(UUID_VALUE, 2),
        new LogRecord.RepairProgress(1, 2, 3));
  }

  @Test
  void everyRecordTypeSurvivesARoundTrip() {
    byte[] encoded = encodeEveryRecordType();
    ShardEntry decoded = ShardEntry.CODEC.decode(encoded);
    assertThat(decoded.records()).hasSize(17);
    assertThat(ShardEntry.CODEC.encode(decoded)).isEqualTo(encoded);
  }

  @Test
  void housekeepingRecordWithAnyOtherOriginByteIsCorruptOrStillNotAClientEvent() {
    byte[] encoded = encode(DocumentEvent.ofDelete(Origin.EXPIRY, "a", 2, SOURCE));
    int originOffset = encode().length + 1;
    assertThat(encoded[originOffset]).isEqualTo((byte) Origin.EXPIRY.getCode());
    for (int code : new int[] {0, Origin.CLIENT.getCode(), Origin.RESHARD.getCode(), 6, 255}) {
      encoded[originOffset] = (byte) code;
      assertThatThrownBy(() -> ShardEntry.CODEC.decode(encoded))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void damagedEntryDecodesOrRaisesCorruptDataException() {
    byte[] encoded = encodeEveryRecordType();
    SplittableRandom random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] damaged = damageMessage(encoded, random);
      try {
        ShardEntry.CODEC.decode(damaged).getEvents();
      } catch (CorruptDataException | UnsupportedVersionException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(10_000, 49_000);
  }

  @Test
  void beforeImageSurvivesARoundTripWhateverItSharesWithTheNewSource() {
    List<String> sources = List.of("", "a", "aa", "ab", "ba", "aba", "abba", "abcba", "xbx");
    for (String before : sources) {
      for (String after : sources) {
        DocumentEvent event =
            new DocumentEvent(
                Origin.CLIENT,
                EventType.UPDATE,
                "a",
                2,
                REQUEST,
                false,
                after.getBytes(UTF_8),
                before.getBytes(UTF_8));
        assertThat(ShardEntry.CODEC.decode(encode(event)).getEvents().getFirst().before())
            .isEqualTo(event.before());
      }
    }
  }

  @Test
  void entryFromBeforeVersion3BoundsEarlierEventsByItsOwnTimestamp() {
    BinaryWriter output = new BinaryWriter().writeByte(1);
    SHARD.write(output);
    output.writeVarLong(7).writeVarLong(8).writeVarLong(9).writeVarLong(0);
    assertThat(ShardEntry.CODEC.decode(output.toByteArray()))
        .isEqualTo(new ShardEntry(SHARD, 7, 8, 8, 9, null, List.of()));
  }

  @Test
  void version1EntryYieldsTheValuesThatItsWriterStored() {
    IdempotencyKey quotedKey =
        new IdempotencyKey("\"017f22e2-79b0-7cc3-98c4-dc0c0c07398f\"", 0, false);
    RequestKey request = new RequestKey(quotedKey, REQUEST.fingerprint());
    List<LogRecord> records =
        List.of(
            new DocumentEvent(
                Origin.CLIENT, EventType.DELETE, "a", 2, request, false, null, SOURCE),
            DocumentEvent.ofDelete(Origin.EXPIRY, "b", 6, SOURCE));
    BinaryWriter output = new BinaryWriter().writeByte(1);
    SHARD.write(output);
    output
        .writeVarLong(7)
        .writeVarLong(8)
        .writeVarLong(9)
        .writeList(records, LogRecordCodec::write);

    List<StoreChange> changes =
        ShardEntry.CODEC.decode(output.toByteArray()).getChanges(HashRange.ALL);

    TableKey documentKey = TableKey.ofDocument(UUID_VALUE, "a");
    WriteOutcome saved =
        new WriteOutcome.Saved(EventType.DELETE, new EventId(SHARD, 7), 2, null, null);
    assertThat(changes)
        .containsExactly(
            new StoreChange(documentKey, new StoredValue.Tombstone(2, 9)),
            new StoreChange(
                documentKey.toOutcomeKey(quotedKey),
                new StoredValue.Outcome(
                    request.fingerprint(), saved, 9, StoredValue.Outcome.UNDATED)),
            new StoreChange(TableKey.ofDocument(UUID_VALUE, "b"), new StoredValue.Tombstone(6, 9)));
    assertThat(changes)
        .extracting(StoreChange::value)
        .allMatch(value -> value.equals(StoredValue.CODEC.decode(StoredValue.CODEC.encode(value))));
  }
}
