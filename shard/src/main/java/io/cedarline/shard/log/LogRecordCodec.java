package io.cedarline.shard.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.HashRange;
import io.cedarline.shard.Document;
import io.cedarline.shard.backup.BackupEvents;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.log.LogRecord.AdvanceTime;
import io.cedarline.shard.log.LogRecord.CaptureSlice;
import io.cedarline.shard.log.LogRecord.Command;
import io.cedarline.shard.log.LogRecord.CopyProgress;
import io.cedarline.shard.log.LogRecord.DocumentEvent;
import io.cedarline.shard.log.LogRecord.KeyOutcome;
import io.cedarline.shard.log.LogRecord.Marker;
import io.cedarline.shard.log.LogRecord.RepairProgress;
import io.cedarline.shard.log.LogRecord.ReplicaCompared;
import io.cedarline.shard.log.LogRecord.Restore;
import io.cedarline.shard.log.LogRecord.RolloverProgress;
import io.cedarline.shard.log.LogRecord.SnapshotCopy;
import io.cedarline.shard.log.LogRecord.SnapshotProgress;
import io.cedarline.shard.log.LogRecord.Trim;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import java.util.List;
import java.util.UUID;

/**
 * Encodes a {@link LogRecord} as a tag byte and its fields in declaration order; see also {@link
 * BeforeImages}.
 */
final class LogRecordCodec {
  private LogRecordCodec() {}

  static void write(LogRecord record, BinaryWriter output) {
    switch (record) {
      case DocumentEvent event -> {
        if (event.externalVersion() == StoredValue.NO_EXTERNAL_VERSION) {
          output.writeByte(1);
        } else {
          output.writeByte(16).writeVarLong(event.externalVersion());
        }
        output.writeByte(event.origin().getCode()).writeByte(event.type().getCode());
        output.writeString(event.documentId()).writeVarLong(event.version());
        output.writeNullable(event.request(), RequestKey::write);
        output.writeBoolean(event.returnsSource());
        output.writeNullableBytes(event.after());
        BeforeImages.write(event.before(), event.after(), output);
      }
      case Marker marker ->
          output.writeByte(2).writeByte(marker.origin().getCode()).writeBytes(marker.details());
      case KeyOutcome outcome -> {
        output.writeByte(3).writeString(outcome.documentId());
        outcome.request().write(output);
        outcome.outcome().write(output);
      }
      case Command command -> command.command().write(output.writeByte(4));
      case Trim trim ->
          output.writeByte(5).writeVarLong(trim.index()).writeVarLong(trim.sequence());
      case AdvanceTime time -> output.writeByte(6).writeVarLong(time.elapsedMillis());
      case CopyProgress progress ->
          output.writeByte(7).writeVarLong(progress.jobId()).writeVarLong(progress.nextHash());
      case RolloverProgress progress -> {
        output.writeByte(8).writeVarLong(progress.generation()).writeVarLong(progress.nextHash());
        output.writeNullableString(progress.failure());
      }
      case CaptureSlice capture -> capture.slice().write(output.writeByte(9));
      case Restore restore -> {
        restore.change().key().write(output.writeByte(10));
        output.writeNullable(restore.change().value(), StoredValue::write);
      }
      case ReplicaCompared compared -> output.writeByte(12).writeVarLong(compared.replicaNumber());
      case SnapshotCopy copy -> {
        output.writeByte(13).writeList(copy.recipients(), (uuid, out) -> out.writeUuid(uuid));
        Document.CODEC.encoder().accept(copy.document(), output.writeString(copy.documentId()));
      }
      case LogRecord.RestoredEvent(Event event) -> {
        if (event.recipients().size() == 1) {
          output.writeByte(30).writeUuid(event.recipients().getFirst());
          BackupEvents.EVENT_CODEC.encoder().accept(event, output);
        } else {
          BackupEvents.ADDRESSED_EVENT_CODEC.encoder().accept(event, output.writeByte(31));
        }
      }
      case SnapshotProgress progress ->
          output.writeByte(14).writeUuid(progress.consumerUuid()).writeVarLong(progress.nextHash());
      case RepairProgress progress -> {
        output.writeByte(11).writeVarLong(progress.round()).writeVarLong(progress.nextHash());
        output.writeVarLong(progress.unresolvedCount());
      }
    }
  }

  static LogRecord read(BinaryReader input) {
    try {
      return readFields(input.readByte(), input);
    } catch (IllegalArgumentException e) {
      throw new CorruptDataException("invalid log record: " + e.getMessage(), e);
    }
  }

  private static LogRecord readFields(int tag, BinaryReader input) {
    return switch (tag) {
      case 1 -> readDocumentEvent(input, StoredValue.NO_EXTERNAL_VERSION);
      case 16 -> readDocumentEvent(input, input.readVarLong());
      case 2 -> new Marker(Origin.fromCode(input.readByte()), input.readBytes());
      case 3 ->
          new KeyOutcome(input.readString(), RequestKey.read(input), WriteOutcome.read(input));
      case 4 -> new Command(ShardCommand.read(input));
      case 5 -> new Trim(input.readVarLong(), input.readVarLong());
      case 6 -> new AdvanceTime(input.readVarLong());
      case 7 -> new CopyProgress(input.readVarLong(), input.readVarLong());
      case 8 ->
          new RolloverProgress(input.readVarInt(), input.readVarLong(), input.readNullableString());
      case 9 -> new CaptureSlice(HashRange.read(input));
      case 10 ->
          new Restore(new StoreChange(TableKey.read(input), input.readNullable(StoredValue::read)));
      case 11 -> new RepairProgress(input.readVarLong(), input.readVarLong(), input.readVarLong());
      case 12 -> new ReplicaCompared(input.readVarLong());
      case 13 ->
          new SnapshotCopy(
              input.readList(BinaryReader::readUuid),
              input.readString(),
              Document.CODEC.decoder().apply(input));
      case 14 -> new SnapshotProgress(input.readUuid(), input.readVarLong());
      case 30 -> {
        List<UUID> recipients = List.of(input.readUuid());
        yield new LogRecord.RestoredEvent(
            BackupEvents.EVENT_CODEC.decoder().apply(input).withRecipients(recipients));
      }
      case 31 ->
          new LogRecord.RestoredEvent(BackupEvents.ADDRESSED_EVENT_CODEC.decoder().apply(input));
      default -> throw new CorruptDataException("unknown log record tag " + tag);
    };
  }

  private static DocumentEvent readDocumentEvent(BinaryReader input, long externalVersion) {
    Origin origin = Origin.fromCode(input.readByte());
    EventType type = EventType.fromCode(input.readByte());
    String documentId = input.readString();
    long version = input.readVarLong();
    RequestKey request = input.readNullable(RequestKey::read);
    boolean returnsSource = input.readBoolean();
    byte[] after = input.readNullableBytes();
    byte[] before = BeforeImages.read(input, after);
    return new DocumentEvent(
        origin, type, documentId, version, request, returnsSource, after, before, externalVersion);
  }
}
