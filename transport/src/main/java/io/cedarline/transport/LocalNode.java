package io.cedarline.transport;

import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a transport needs from its node to verify identities.
 *
 * @param lastRunNumbers the number of this disk's last run under each earlier continuity id
 * @param registryFile where the {@link RunRegistry} is stored, in an existing directory
 * @param stateSupplier returns the node's copy of the cluster state, on any thread
 * @param terminator gets the reason why this process has lost its name. It must stop the process,
 *     and make the next start treat the disk as rolled back.
 * @param rollbackRecorder durably records that the disk lacks the changes of an earlier run; it may
 *     block
 */
public record LocalNode(
    NodeRun run,
    Map<UUID, Long> lastRunNumbers,
    NodeRuntime runtime,
    Disk disk,
    Path registryFile,
    Supplier<ClusterState> stateSupplier,
    Consumer<String> terminator,
    Runnable rollbackRecorder) {}
