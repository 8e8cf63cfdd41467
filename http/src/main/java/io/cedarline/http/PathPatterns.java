package io.cedarline.http;

import io.cedarline.common.runtime.Cancellation;
import io.cedarline.common.text.Wildcards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is left of the patterns of {@code filter_path} at one value. They form a trie, so a name is
 * compared only with the segments that have a wildcard. Immutable.
 */
final class PathPatterns {
  private static final String ANY_LEVELS = "**";

  static final PathPatterns WHOLE_VALUE = compile(List.of(ANY_LEVELS));

  private static final class Node {
    /** Whether its segment is {@code **}, which any name leaves in place. */
    final boolean repeats;

    final Map<String, Node> childrenByName = new HashMap<>();
    final Map<String, Node> childrenByWildcard = new HashMap<>();
    @Nullable Node anyLevelsChild;
    boolean endsPattern;

    Node(boolean repeats) {
      this.repeats = repeats;
    }

    Node addChild(String segment) {
      if (!segment.equals(ANY_LEVELS)) {
        return (segment.contains("*") ? childrenByWildcard : childrenByName)
            .computeIfAbsent(segment, _ -> new Node(false));
      }
      if (anyLevelsChild == null) {
        anyLevelsChild = new Node(true);
      }
      return anyLevelsChild;
    }

    void addSuccessors(String name, Set<Node> successors) {
      Cancellation.countWork(1);
      if (repeats || endsPattern) {
        successors.add(this);
      }
      Node namedChild = childrenByName.get(name);
      if (namedChild != null) {
        successors.add(namedChild);
      }
      childrenByWildcard.forEach(
          (wildcard, child) -> {
            if (Wildcards.matches(wildcard, name)) {
              successors.add(child);
            }
          });
    }
  }

  private final Set<Node> nodes;
  private final boolean selectsWholeValue;

  private PathPatterns(Set<Node> nodes) {
    this.nodes = nodes;
    selectsWholeValue =
        nodes.stream()
            .anyMatch(
                node ->
                    node.endsPattern
                        || (node.anyLevelsChild != null && node.anyLevelsChild.endsPattern));
  }

  static PathPatterns compile(List<String> patterns) {
    Node root = new Node(false);
    for (String pattern : patterns) {
      Node node = root;
      for (String segment : splitPath(pattern)) {
        node = node.addChild(segment);
      }
      node.endsPattern = true;
    }
    return new PathPatterns(patterns.isEmpty() ? Set.of() : Set.of(root));
  }

  private static String[] splitPath(String path) {
    return path.split("\\.", -1);
  }

  boolean isEmpty() {
    return nodes.isEmpty();
  }

  boolean selectsWholeValue() {
    return selectsWholeValue;
  }

  /** Returns the patterns relative to the field {@code dottedName} of the current value. */
  PathPatterns enterField(String dottedName) {
    if (isEmpty() || selectsWholeValue) {
      return this;
    }
    Set<Node> current = nodes;
    for (String name : splitPath(dottedName)) {
      Set<Node> successors = new HashSet<>();
      for (Node first : current) {
        // A segment [**] also matches no level.
        for (Node node = first; node != null; node = node.anyLevelsChild) {
          node.addSuccessors(name, successors);
        }
      }
      current = successors;
    }
    return new PathPatterns(current);
  }
}
