package io.cedarline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.raft.HardState;
import io.cedarline.raft.Membership;
import io.cedarline.storage.disk.FileSystemDisk;
import io.cedarline.storage.disk.SimulatedDisk;
import io.cedarline.storage.log.DiskStatus;
import io.cedarline.storage.log.DurableLogStore;
import io.cedarline.storage.log.GroupLog;
import io.cedarline.storage.log.LogStore;
import io.cedarline.storage.log.LogStoreOptions;
import io.cedarline.storage.log.RestartMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Opens copies of a simulated disk with real marker files. */
class RestartMarkerTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedDisk disk = new SimulatedDisk(scheduler.createRandom());
  private Path runtimeDirectory;

  @BeforeEach
  void createLog() throws IOException {
    runtimeDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "cedarline-test-");
    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.EMPTY);
    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.CURRENT);
  }

  @AfterEach
  void deleteMarkers() throws IOException {
    IOUtils.rm(runtimeDirectory);
  }

  private RestartMarker prepareMarker(String dataPath) throws IOException {
    return RuntimeDirectory.prepareMarker(
        new FileSystemDisk(), runtimeDirectory, Path.of(dataPath));
  }

  private DiskStatus runProcess(SimulatedDisk dataDisk, String dataPath) throws IOException {
    return runProcess(dataDisk, dataPath, this::storeVote);
  }

  private DiskStatus runProcess(SimulatedDisk dataDisk, String dataPath, Consumer<LogStore> action)
      throws IOException {
    SimulatedRuntime runtime = new SimulatedRuntime(scheduler, "n0");
    LogStore store =
        DurableLogStore.open(
            runtime,
            dataDisk,
            Path.of("/log"),
            prepareMarker(dataPath),
            LogStoreOptions.createMinimal());
    action.accept(store);
    runtime.crash();
    dataDisk.killProcess();
    return store.getDiskStatus();
  }

  private void storeVote(LogStore store) {
    ReplicaId replica = new ReplicaId(new NodeId("n0"), 0);
    if (store.getGroups().isEmpty()) {
      scheduler.awaitResult(
          store.createGroup(
              ShardId.METADATA, replica, HardState.INITIAL, Membership.ofVoters(List.of(replica))));
    }
    GroupLog log = store.getGroups().get(ShardId.METADATA);
    CompletableFuture<Void> durable = new CompletableFuture<>();
    log.append(
        new HardState(log.getHardState().term() + 1, replica, true),
        List.of(),
        () -> durable.complete(null));
    scheduler.awaitResult(durable);
  }

  @Test
  void copyThatNeverVotesLeavesTheMarkerValid() throws IOException {
    SimulatedDisk copy = disk.copy();

    assertThat(runProcess(copy, "/second", _ -> {})).isEqualTo(DiskStatus.SUSPECT);
    assertThat(runProcess(copy, "/second", _ -> {})).isEqualTo(DiskStatus.SUSPECT);
    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.CURRENT);
  }

  @Test
  void formerDataPathIsSuspectAfterARunAtAnother() throws IOException {
    SimulatedDisk copy = disk.copy();
    assertThat(runProcess(copy, "/second")).isEqualTo(DiskStatus.SUSPECT);
    assertThat(runProcess(copy, "/second")).isEqualTo(DiskStatus.CURRENT);

    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.SUSPECT);
    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.CURRENT);
    assertThat(runProcess(copy, "/second")).isEqualTo(DiskStatus.SUSPECT);
  }

  @Test
  void runOfAnotherDiskLeavesTheMarkerValid() throws IOException {
    runProcess(new SimulatedDisk(scheduler.createRandom()), "/second");

    assertThat(runProcess(disk, "/first")).isEqualTo(DiskStatus.CURRENT);
  }

  @Test
  void bytesOfAnEarlierRunAreInvalidInTheMarker() throws IOException {
    Path markerFile = prepareMarker("/first").path();
    byte[] oldBytes = Files.readAllBytes(markerFile);
    SimulatedDisk oldDisk = disk.copy();
    runProcess(disk, "/first");

    Files.write(markerFile, oldBytes);

    assertThat(runProcess(oldDisk, "/first")).isEqualTo(DiskStatus.SUSPECT);
  }
}
