package io.cedarline.metadata.group;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.LoadRecord;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.Task;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the settings, mappings and records of loads of all indices, of which every node keeps
 * several copies.
 *
 * @param maxCharacterCount the JSON length up to which an index can be created. Existing indices
 *     may grow to twice that, so that their writes can still add fields, and so may a restore. The
 *     same holds for the copies in one node's replicas. Those in by-query tasks may have half of
 *     it.
 */
record DefinitionBudget(long maxCharacterCount) {
  static final DefinitionBudget LOCAL = new DefinitionBudget(Runtime.getRuntime().maxMemory() / 32);

  /**
   * Throws a 400 if the definitions grow beyond the limit. A state that already exceeds it stays
   * usable.
   */
  void checkGrowth(ClusterState previous, ClusterState next) {
    long limit =
        countOpenIndices(next) > countOpenIndices(previous)
            ? maxCharacterCount
            : 2 * maxCharacterCount;
    long characterCount = countCharacters(next);
    if (characterCount > limit && characterCount > countCharacters(previous)) {
      throw createRefusal(
          "the settings and mappings of all indices", characterCount, limit, "delete indices");
    }
    if (countDefinitionCharacters(next) > countDefinitionCharacters(previous)
        || streamReshards(next).count() > streamReshards(previous).count()) {
      long replicatedCount = countReplicatedCharacters(next);
      if (replicatedCount > limit) {
        throw createRefusal(
            "the copies of settings and mappings in one node's replicas",
            replicatedCount,
            limit,
            "use fewer shards, add nodes");
      }
    }
    long pinnedCount = countPinnedCharacters(next);
    if (pinnedCount > maxCharacterCount / 2 && pinnedCount > countPinnedCharacters(previous)) {
      throw createRefusal(
          "the former settings and mappings that running by-query tasks keep",
          pinnedCount,
          maxCharacterCount / 2,
          "wait for those tasks, cancel some");
    }
  }

  private static CedarlineException createRefusal(
      String subject, long characterCount, long limit, String remedy) {
    return new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT,
        "%s would have %d characters, but the heap allows %d; %s, or give the nodes more memory"
            .formatted(subject, characterCount, limit, remedy));
  }

  private static long countOpenIndices(ClusterState state) {
    return state.indices().values().stream().filter(index -> !index.restoring()).count();
  }

  private static long countCharacters(ClusterState state) {
    return countDefinitionCharacters(state)
        + state.indices().values().stream()
            .flatMap(index -> index.loads().stream())
            .mapToLong(LoadRecord::countCharacters)
            .sum();
  }

  private static long countDefinitionCharacters(ClusterState state) {
    return state.indices().values().stream().mapToLong(DefinitionBudget::countCharacters).sum();
  }

  private static long countCharacters(IndexMetadata index) {
    return index.getDefinitions().stream().mapToLong(DefinitionBudget::countCharacters).sum();
  }

  private static long countCharacters(IndexDefinition definition) {
    return (long) definition.settingsJson().length() + definition.mappingsJson().length();
  }

  /** Every replica logs its index's definitions. Returns a node's mean after all reshards. */
  private static long countReplicatedCharacters(ClusterState state) {
    long characterCount = 0;
    for (IndexMetadata index : state.indices().values()) {
      List<ShardRoute> routes = state.getRoutes(index.uuid());
      long shardCount =
          streamReshards(state)
              .filter(task -> task.indexUuid().equals(index.uuid()))
              .mapToLong(Task::target)
              .findAny()
              .orElse(routes.size());
      int copyCount = routes.stream().mapToInt(route -> route.getNodes().size()).min().orElse(0);
      characterCount += countCharacters(index) * shardCount * copyCount;
    }
    long holderCount =
        state.nodes().values().stream()
            .filter(node -> node.hasRole(NodeRole.DATA) || node.hasRole(NodeRole.SEARCH))
            .count();
    return characterCount / Math.max(1, holderCount);
  }

  private static Stream<Task> streamReshards(ClusterState state) {
    return state.tasks().values().stream()
        .filter(task -> task.type() == Task.Type.RESHARD && !task.isCompleted());
  }

  private static long countPinnedCharacters(ClusterState state) {
    return state.tasks().values().stream()
        .flatMap(task -> Stream.ofNullable(task.byQuery()))
        .flatMap(byQuery -> Stream.ofNullable(byQuery.plan()))
        .flatMap(plan -> plan.targets().stream())
        .flatMap(target -> Stream.ofNullable(target.pin()))
        .flatMap(pin -> Stream.ofNullable(pin.definition()))
        .mapToLong(DefinitionBudget::countCharacters)
        .sum();
  }
}
