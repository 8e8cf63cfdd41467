package io.cedarline.common.text;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;

class WildcardsTest {
  @Property(seed = "1", tries = 5000)
  void agreesWithRegularExpression(
      @ForAll @Chars({'a', 'b', '*'}) @StringLength(max = 6) String pattern,
      @ForAll @Chars({'a', 'b'}) @StringLength(max = 6) String name) {
    assertThat(Wildcards.matches(pattern, name))
        .isEqualTo(name.matches(pattern.replace("*", ".*")));
  }
}
