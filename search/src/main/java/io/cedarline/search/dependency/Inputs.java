package io.cedarline.search.dependency;

import io.cedarline.search.compile.TermExpansion;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What one part of a result depends on. Only this package modifies the sets.
 *
 * @param fieldNames the mapped fields and nested paths that the part's queries read
 * @param expansions those behind {@link Dependency#TERM_EXPANSIONS}, if the texts were analyzed
 */
public record Inputs(
    Set<Dependency> dependencies, SortedSet<String> fieldNames, Set<TermExpansion> expansions) {
  static Inputs createEmpty() {
    return new Inputs(EnumSet.noneOf(Dependency.class), new TreeSet<>(), new LinkedHashSet<>());
  }

  public boolean contains(Dependency dependency) {
    return dependencies.contains(dependency);
  }

  void addAll(Inputs other) {
    dependencies.addAll(other.dependencies);
    fieldNames.addAll(other.fieldNames);
    expansions.addAll(other.expansions);
  }
}
