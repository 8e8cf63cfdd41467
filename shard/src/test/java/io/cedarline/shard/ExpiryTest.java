package io.cedarline.shard;

import static io.cedarline.shard.Mutations.index;
import static io.cedarline.shard.Mutations.update;
import static io.cedarline.shard.ShardCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventType;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.mutation.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTest {
  private final ShardCluster cluster =
      new ShardCluster(1, "{'index.expiry.field':'expires','index.expiry.after':'20s'}");

  private String createSource(Duration fromNow) {
    return "{'expires':" + (cluster.getEpochMillis() + fromNow.toMillis()) + "}";
  }

  @Test
  void documentIsDeletedAfterItsTimeAndWithinTheInterval() {
    cluster.write(index("expiring", "k", createSource(Duration.ofSeconds(10))));
    cluster.write(index("undated", "k", "{}"));
    cluster.nodes.runFor(Duration.ofSeconds(29));
    assertThat(cluster.readEvents(ROOT, 2)).isEmpty();

    cluster.nodes.runFor(Duration.ofSeconds(11));
    assertThat(cluster.readEvents(ROOT, 2))
        .singleElement()
        .extracting(Event::documentId, Event::type, Event::origin, Event::version)
        .containsExactly("expiring", EventType.DELETE, Origin.EXPIRY, 2L);
    cluster.awaitSearchableIds(1, List.of("undated"));
  }

  @Test
  void renewalThatCommitsAfterTheScanButBeforeTheDeleteWins() {
    List<String> ids = cluster.loadDocuments(1000, createSource(Duration.ZERO));
    ShardReplica leader = cluster.getLeader(ROOT);
    cluster.nodes.runUntil(() -> leader.getFeedState().nextSequence() > ids.size());

    List<String> renewedIds = new ArrayList<>();
    for (int i = 0; i < ids.size(); i += 20) {
      String renewal = createSource(Duration.ofDays(1));
      if (cluster.write(update(ids.get(i), "renew", renewal)) instanceof WriteOutcome.Saved) {
        renewedIds.add(ids.get(i));
      }
    }
    assertThat(renewedIds).isNotEmpty();
    cluster.awaitSearchableIds(1, renewedIds);
    assertThat(cluster.readEvents(ROOT, 0))
        .filteredOn(event -> event.origin() == Origin.EXPIRY)
        .extracting(Event::documentId)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(renewedIds)
        .hasSize(ids.size() - renewedIds.size());
  }
}
