package io.cedarline.shard.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.LogEntry;
import io.cedarline.shard.Document;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventId;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.log.LogRecord.DocumentEvent;
import io.cedarline.shard.log.LogRecord.EventRecord;
import io.cedarline.shard.log.LogRecord.KeyOutcome;
import io.cedarline.shard.log.LogRecord.Marker;
import io.cedarline.shard.log.LogRecord.Restore;
import io.cedarline.shard.log.LogRecord.SnapshotCopy;
import io.cedarline.shard.mutation.ReplicaCounts;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.store.StoreChange;
import io.cedarline.shard.store.StoredValue;
import io.cedarline.shard.store.TableKey;
import io.cedarline.storage.disk.Checksums;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of one log entry: a format version byte, the fields in declaration order, and their
 * CRC32C. The leader computes the checksum once and every reader verifies it, so it also covers the
 * time that the entry spends in memory, where no file or frame checksum applies.
 *
 * @param shard the shard that logged the entry; its descendants inherit the entry unchanged
 * @param firstSequence the sequence number of the first event at or after this entry
 * @param timestampMillis the leader's wall clock
 * @param priorEventMillis the highest timestamp of any event before this entry, which never falls
 *     along the log; before format version 3, {@code timestampMillis}
 * @param ageMillis the shard's age, from which retention of this entry's outcomes counts
 * @param replicaCounts null if the entry was logged in format version 1
 */
public record ShardEntry(
    ShardId shard,
    long firstSequence,
    long timestampMillis,
    long priorEventMillis,
    long ageMillis,
    @Nullable ReplicaCounts replicaCounts,
    List<LogRecord> records) {

  private static final int FORMAT_VERSION = 3;
  private static final int TYPICAL_RECORD_BYTES = 512;

  /** Encodes the payload without its checksum. */
  static final Codec<ShardEntry> CODEC = new Codec<>(ShardEntry::write, ShardEntry::read);

  /** Returns the payload of {@code entry}, or null if it is one of Raft's own entries. */
  public static @Nullable ShardEntry decode(LogEntry entry) {
    if (!(entry.payload() instanceof LogEntry.Command command)) {
      return null;
    }
    byte[] bytes = command.bytes();
    BinaryReader input = Checksums.verify(bytes, 0, bytes.length, "a shard log entry");
    ShardEntry decoded = read(input);
    input.expectEnd();
    return decoded;
  }

  public byte[] encode() {
    BinaryWriter output = new BinaryWriter(TYPICAL_RECORD_BYTES * records.size());
    write(output);
    Checksums.appendChecksum(output);
    return output.toByteArray();
  }

  private static ShardEntry read(BinaryReader input) {
    int version = input.readVersion("shard log entry", 1, FORMAT_VERSION);
    ShardId shard = ShardId.read(input);
    long firstSequence = input.readVarLong();
    long timestampMillis = input.readVarLong();
    return new ShardEntry(
        shard,
        firstSequence,
        timestampMillis,
        version < 3 ? timestampMillis : input.readVarLong(),
        input.readVarLong(),
        version == 1 ? null : input.readNullable(ReplicaCounts::read),
        input.readList(LogRecordCodec::read));
  }

  private void write(BinaryWriter output) {
    shard.write(output.writeByte(FORMAT_VERSION));
    output.writeVarLong(firstSequence).writeVarLong(timestampMillis);
    output.writeVarLong(priorEventMillis).writeVarLong(ageMillis);
    output.writeNullable(replicaCounts, ReplicaCounts::write);
    output.writeList(records, LogRecordCodec::write);
  }

  /**
   * Returns the {@code priorEventMillis} of the next entry. A restore counts as an event, because
   * the history before it is missing.
   */
  public long getLatestEventMillis() {
    for (LogRecord record : records) {
      if (record instanceof EventRecord
          || record instanceof LogRecord.Command(ShardCommand.BeginImport _)) {
        return Math.max(priorEventMillis, timestampMillis);
      }
    }
    return priorEventMillis;
  }

  /** Returns the commands in this entry, in order. */
  public List<ShardCommand> getCommands() {
    List<ShardCommand> commands = new ArrayList<>();
    for (LogRecord record : records) {
      if (record instanceof LogRecord.Command command) {
        commands.add(command.command());
      }
    }
    return commands;
  }

  /** Returns every event of the entry, including those outside a descendant's range. */
  public List<Event> getEvents() {
    List<Event> events = new ArrayList<>(records.size());
    for (LogRecord record : records) {
      if (record instanceof EventRecord event) {
        events.add(toEvent(event, new EventId(shard, firstSequence + events.size())));
      }
    }
    return events;
  }

  private Event toEvent(EventRecord record, EventId id) {
    return switch (record) {
      case Marker marker ->
          new Event(
              id,
              marker.origin(),
              EventType.MARKER,
              shard.range().start(),
              null,
              0,
              timestampMillis,
              null,
              marker.details(),
              null);
      case SnapshotCopy copy ->
          new Event(
              id,
              copy.origin(),
              EventType.COPY,
              RoutingHash.compute(copy.documentId()),
              copy.documentId(),
              copy.document().version(),
              timestampMillis,
              null,
              copy.document().source(),
              null,
              copy.recipients(),
              null);
      case LogRecord.RestoredEvent(Event event) ->
          event.withIdentity(id, event.recipients(), event.source());
      case DocumentEvent event -> {
        RequestKey request = event.request();
        yield new Event(
            id,
            event.origin(),
            event.type(),
            RoutingHash.compute(event.documentId()),
            event.documentId(),
            event.version(),
            timestampMillis,
            request == null || request.key().generated() ? null : request.key().text(),
            event.after(),
            event.before());
      }
    };
  }

  /**
   * Returns what the entry changes inside {@code range}. The store, the leader's pending state and
   * the search index are all derived from this one list.
   */
  public List<StoreChange> getChanges(HashRange range) {
    return collectChanges(range, true);
  }

  /** Returns the changes of {@link #getChanges} that concern documents. */
  public List<StoreChange> getDocumentChanges(HashRange range) {
    return collectChanges(range, false);
  }

  private List<StoreChange> collectChanges(HashRange range, boolean includesOutcomes) {
    List<StoreChange> changes = new ArrayList<>(2 * records.size());
    long sequence = firstSequence;
    for (LogRecord record : records) {
      switch (record) {
        case DocumentEvent event when event.changesDocument() ->
            addChanges(event, sequence, includesOutcomes, changes);
        case KeyOutcome outcome when includesOutcomes -> {
          TableKey key = TableKey.ofDocument(shard.indexUuid(), outcome.documentId());
          changes.add(createOutcomeChange(key, outcome.request(), outcome.outcome()));
        }
        case Restore restore when includesOutcomes || restore.change().key().isDocument() ->
            changes.add(restore.change());
        default -> {}
      }
      if (record instanceof EventRecord) {
        sequence++;
      }
    }
    changes.removeIf(change -> !range.contains(change.key().key().hash()));
    return changes;
  }

  private void addChanges(
      DocumentEvent event, long sequence, boolean includesOutcomes, List<StoreChange> changes) {
    TableKey key = TableKey.ofDocument(shard.indexUuid(), event.documentId());
    StoredValue value =
        event.origin() == Origin.EXPIRY && !isVersion1()
            ? new StoredValue.Tombstone(event.version(), ageMillis, true, event.externalVersion())
            : toStoredValue(event, sequence, ageMillis);
    changes.add(new StoreChange(key, value));
    RequestKey request = event.request();
    if (includesOutcomes && request != null) {
      changes.add(
          createOutcomeChange(
              key, request, toOutcome(event, new EventId(shard, sequence), replicaCounts)));
    }
  }

  /**
   * A version 1 entry marks no tombstone as expired and dates no quoted key. A replica that replays
   * it must store the same values as one that applied it before the upgrade.
   */
  private boolean isVersion1() {
    return replicaCounts == null;
  }

  /** Returns the value that a client's {@code event} leaves under its document's key. */
  public static StoredValue toStoredValue(DocumentEvent event, long sequence, long ageMillis) {
    byte[] after = event.after();
    return after == null
        ? new StoredValue.Tombstone(event.version(), ageMillis, false, event.externalVersion())
        : new StoredValue.Live(
            new Document(event.version(), sequence, after), event.externalVersion());
  }

  /** Returns the answer to the client write that caused {@code event}, and to its retries. */
  public static WriteOutcome toOutcome(
      DocumentEvent event, EventId id, @Nullable ReplicaCounts replicaCounts) {
    return new WriteOutcome.Saved(
        event.type(),
        id,
        event.version(),
        event.returnsSource() ? event.after() : null,
        replicaCounts);
  }

  private StoreChange createOutcomeChange(
      TableKey documentKey, RequestKey request, WriteOutcome outcome) {
    long keyTimeMillis =
        isVersion1() && request.key().isQuoted()
            ? StoredValue.Outcome.UNDATED
            : request.key().findIssueTime().orElse(StoredValue.Outcome.UNDATED);
    return new StoreChange(
        documentKey.toOutcomeKey(request.key()),
        new StoredValue.Outcome(request.fingerprint(), outcome, ageMillis, keyTimeMillis));
  }
}
