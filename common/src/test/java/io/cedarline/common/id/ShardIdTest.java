package io.cedarline.common.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardIdTest {
  @Test
  void childrenOfAnOddRangeCoverItAndDescendFromIt() {
    ShardId parent = new ShardId(new UUID(1, 2), HashRange.ALL.divide(3).getFirst());
    List<ShardId> children = parent.getChildren();
    assertThat(children)
        .extracting(child -> child.range().toString())
        .containsExactly("00000000-2aaaaaa9", "2aaaaaaa-55555554");
    assertThat(children)
        .allMatch(parent::isAncestorOf)
        .noneMatch(each -> each.isAncestorOf(parent));
    assertThat(ShardId.parse(parent.toString())).isEqualTo(parent);
  }

  /** Stored data depends on this value, which is a published test vector of Murmur3. */
  @Test
  void routingHashIsUnsignedMurmur3() {
    assertThat(RoutingHash.compute("test")).isEqualTo(0xba6bd213L);
  }
}
