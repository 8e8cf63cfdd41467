package io.cedarline.feed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.SeedRange;
import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.pull.PullResult;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Push and pull consumers under random faults. The property {@code seeds} selects the seeds. */
class FeedSimulationTest {
  static LongStream listSeeds() {
    return SeedRange.fromProperty("0..149").stream();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyFeedHasEachEventOnceAndInOrder(long seed) {
    new Scenario(seed).runAndVerify();
  }

  @Test
  void seedReplaysTheSameExecution() {
    assertThat(new Scenario(3).runAndVerify()).isEqualTo(new Scenario(3).runAndVerify());
  }

  private static final class Scenario {
    private static final int STEP_COUNT = 400;
    private static final int MAX_SHARD_COUNT = 12;

    private final ModelCluster cluster;
    private final RandomGenerator random;
    private final List<ConsumerConfig> pushConsumers = new ArrayList<>();
    private final ConsumerConfig pullConsumer;
    private final List<ModelPullClient> pullClients = new ArrayList<>();
    private final List<Throwable> pullFailures = new ArrayList<>();
    private boolean finished;

    Scenario(long seed) {
      cluster = new ModelCluster(seed, 1 + (int) (seed % 3));
      random = cluster.scheduler.createRandom();
      cluster.commitWrites(random.nextInt(20));
      addPushConsumer(Origin.CLIENT);
      addPushConsumer(Origin.SELECTABLE.toArray(Origin[]::new));
      pullConsumer = cluster.addConsumer("pull", false, Origin.CLIENT, Origin.EXPIRY);
      for (HashRange slice : HashRange.ALL.divide(random.nextInt(1, 4))) {
        pullClients.add(new ModelPullClient(cluster, pullConsumer, slice));
      }
      pullClients.forEach(this::requestNextPage);
    }

    private void addPushConsumer(Origin... origins) {
      String name = "push" + pushConsumers.size();
      pushConsumers.add(cluster.addConsumer(name, true, origins));
      cluster.sink.getTopic(name).setFaultRate(random.nextDouble(0.1));
    }

    private void requestNextPage(ModelPullClient client) {
      int maxEventCount = random.nextInt(1, 40);
      client
          .requestPage(maxEventCount, Duration.ofMillis(random.nextInt(3) * 400L))
          .thenAccept(page -> handlePage(client, page, maxEventCount))
          .exceptionally(
              failure -> {
                pullFailures.add(failure);
                return null;
              });
    }

    private void handlePage(ModelPullClient client, PullResult page, int maxEventCount) {
      assertThat(page.events()).hasSizeLessThanOrEqualTo(maxEventCount);
      if (finished) {
        return;
      }
      boolean responseLost = random.nextInt(5) == 0;
      if (!responseLost) {
        client.storePage(page);
        if (random.nextBoolean()) {
          client.commitCursor();
        }
      }
      cluster.scheduler.schedule(drawDelay(100), () -> requestNextPage(client));
    }

    private Duration drawDelay(int maxMillis) {
      return Duration.ofMillis(random.nextInt(maxMillis));
    }

    private <T> T drawElement(List<T> values) {
      return values.get(random.nextInt(values.size()));
    }

    /** Returns the hash of the execution. */
    long runAndVerify() {
      for (int step = 0; step < STEP_COUNT; step++) {
        for (int i = random.nextInt(5); i > 0; i--) {
          Origin origin = random.nextInt(3) > 0 ? Origin.CLIENT : drawElement(Origin.SELECTABLE);
          cluster.commitEvent("L" + random.nextInt(1 + random.nextInt(40)), origin, 0);
        }
        injectFault();
        cluster.scheduler.runFor(drawDelay(80));
      }
      for (ConsumerConfig consumer : pushConsumers) {
        cluster.sink.getTopic(consumer.name()).setFaultRate(0);
        cluster.sink.getTopic(consumer.name()).setReachable(true);
        cluster.updateConsumer(consumer);
      }
      finished = true;
      pushConsumers.forEach(cluster::assertDeliveredExactly);
      assertThat(pullFailures).isEmpty();
      List<JsonNode> pulled = new ArrayList<>();
      for (ModelPullClient client : pullClients) {
        client.readToEnd(100);
        pulled.addAll(client.events);
      }
      cluster.assertFeedIsExact(pullConsumer, pulled);
      return cluster.scheduler.getTraceHash();
    }

    private void injectFault() {
      ShardId shard = drawElement(cluster.getShards());
      int nodeIndex = random.nextInt(ModelCluster.NODE_COUNT);
      ConsumerConfig consumer = drawElement(pushConsumers);
      switch (random.nextInt(70)) {
        case 0, 1, 2, 3 -> cluster.moveLeader(shard, nodeIndex, drawDelay(3000));
        case 4 -> {
          if (cluster.getShards().size() < MAX_SHARD_COUNT) {
            cluster.splitShard(shard, nodeIndex, drawDelay(3000));
          }
        }
        case 5 -> cluster.restartNode(nodeIndex);
        case 6 -> {
          SimulatedRuntime runtime = cluster.getRuntime(nodeIndex);
          runtime.pause();
          cluster.scheduler.schedule(drawDelay(2000), runtime::resume);
        }
        case 7, 8 -> cluster.sink.getTopic(consumer.name()).setReachable(random.nextInt(3) > 0);
        case 9, 10 -> cluster.updateConsumer(consumer.withPaused(random.nextInt(3) == 0));
        case 11 -> {
          if (pushConsumers.size() < 4) {
            addPushConsumer(Origin.CLIENT);
          }
        }
        default -> {}
      }
    }
  }
}
