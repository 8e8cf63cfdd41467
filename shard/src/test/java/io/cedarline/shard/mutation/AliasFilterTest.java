package io.cedarline.shard.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AliasFilterTest {
  private static final List<String> FORMER_ALIASES = List.of("listings", "listings-read");

  private static boolean containsAlias(AliasFilter filter, String alias) {
    return filter.containsAll(AliasFilter.EMPTY.withAlias(alias));
  }

  @Test
  void excludedAliasIsNoFalsePositive() {
    AliasFilter filter = AliasFilter.of(FORMER_ALIASES, List.of());
    List<String> falsePositives =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "alias-" + i)
            .filter(alias -> containsAlias(filter, alias))
            .toList();

    assertThat(FORMER_ALIASES).allMatch(alias -> containsAlias(filter, alias));
    assertThat(falsePositives)
        .isNotEmpty()
        .noneMatch(alias -> containsAlias(AliasFilter.of(FORMER_ALIASES, List.of(alias)), alias));
  }
}
