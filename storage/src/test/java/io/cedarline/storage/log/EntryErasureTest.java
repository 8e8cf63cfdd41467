package io.cedarline.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.raft.LogEntry;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryErasureTest {
  private static final String SECRET = "cdl_plain_credential";

  private static List<Path> listFilesWithSecret(LogFixture fixture) {
    return Stream.concat(Stream.of(LogFixture.WAL), fixture.disk.list(LogFixture.SEGMENTS).stream())
        .filter(
            path -> {
              try (DiskFile file = fixture.disk.open(path)) {
                return new String(file.read(0, (int) file.getSize()), ISO_8859_1).contains(SECRET);
              }
            })
        .toList();
  }

  @Test
  void trimmedEntryLeavesEveryFileWhileAnotherGroupKeepsItsEntries() {
    for (int precedingCount = 0; precedingCount < 150; precedingCount += 7) {
      LogFixture fixture = new LogFixture(precedingCount);
      LogStore store = fixture.openStore();
      GroupLog other = fixture.createGroup(LogFixture.createShard(2));
      fixture.appendEntries(other, precedingCount);
      GroupLog log = fixture.createGroup(LogFixture.SHARD);
      LogEntry entry = new LogEntry(1, 1, new LogEntry.Command(SECRET.getBytes(ISO_8859_1)));
      log.append(null, List.of(entry), () -> {});
      fixture.appendEntries(log, 1);
      log.trimPrefix(2);
      assertThat(store.eraseEntries(LogFixture.SHARD, 1)).isCompletedWithValue(false);
      assertThat(listFilesWithSecret(fixture)).isNotEmpty();

      log.trimPrefix(3);
      CompletableFuture<Boolean> erasure = store.eraseEntries(LogFixture.SHARD, 1);
      while (!erasure.isDone()) {
        fixture.appendEntries(other, 1);
      }
      fixture.appendEntries(other, 1);

      assertThat(erasure).isCompletedWithValue(true);
      assertThat(listFilesWithSecret(fixture)).isEmpty();
      long lastIndex = other.getLastIndex();
      assertThat(fixture.restartProcess().getDiskStatus()).isEqualTo(DiskStatus.CURRENT);
      assertThat(fixture.getGroup(other.getShardId()).readEntries(1, lastIndex, Long.MAX_VALUE))
          .hasSize((int) lastIndex);
    }
  }
}
