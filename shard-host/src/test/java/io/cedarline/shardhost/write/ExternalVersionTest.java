package io.cedarline.shardhost.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.Fingerprint;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.shard.mutation.NameResolution;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.Precondition;
import io.cedarline.shard.state.RetentionClock;
import io.cedarline.shard.store.StoredValue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The external version 5 was followed by an update and a delete without a version. */
class ExternalVersionTest {
  private static long assignVersion(long externalVersion, Duration age) {
    ClientMutation mutation =
        new ClientMutation(
            "L1",
            new Operation.Delete(),
            new Precondition.ExternalVersion(externalVersion, false),
            new IdempotencyKey("key", 0, false),
            Fingerprint.NONE,
            new NameResolution(0, 0));
    return OperationEvaluator.assignVersion(
        mutation,
        new StoredValue.Tombstone(7, 0, false, 5),
        new RetentionClock(age.toMillis(), 0, 0, 0, 0, 0, 0));
  }

  @Test
  void tombstoneGuardsItsOwnVersionForADay() {
    assertThatThrownBy(() -> assignVersion(7, Duration.ofHours(23)))
        .hasMessageContaining("current version [7]");
    assertThat(assignVersion(8, Duration.ofHours(23))).isEqualTo(8);
  }

  @Test
  void olderTombstoneGuardsOnlyTheExternalVersion() {
    assertThatThrownBy(() -> assignVersion(5, Duration.ofDays(365)))
        .hasMessageContaining("current version [5]");
    assertThat(assignVersion(6, Duration.ofHours(25))).isEqualTo(6);
  }
}
