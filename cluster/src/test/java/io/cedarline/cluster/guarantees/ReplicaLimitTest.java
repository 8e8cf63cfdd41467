package io.cedarline.cluster.guarantees;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.metadata.task.TaskService;
import org.junit.jupiter.api.Test;

class ReplicaLimitTest {
  @Test
  void runningReshardCountsTowardsTheLimitOfTheNext() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 1);
    cluster.createIndex("first", 1);
    cluster.createIndex("second", 1);
    TaskService tasks = cluster.getProcess(0).getTasks();
    cluster.await(tasks.startReshard("first", 1024, TIMEOUT));

    assertThatThrownBy(() -> cluster.await(tasks.startReshard("second", 128, TIMEOUT)))
        .hasMessageContaining("would hold 1153 replicas");
  }
}
