package io.cedarline.search.mapping;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node of a parsed mapping. */
sealed interface MappingNode {
  /** What happens to a document with a field that is not mapped. */
  enum DynamicMode {
    ADD,
    IGNORE,
    REFUSE
  }

  /**
   * An object, or the root.
   *
   * @param prefix the path followed by a dot, or empty for the root
   * @param dynamicMode null to inherit from the parent
   */
  record ObjectMapping(
      String prefix,
      boolean enabled,
      @Nullable DynamicMode dynamicMode,
      Map<String, MappingNode> children)
      implements MappingNode {}

  /** A leaf field, with its multi-fields and the paths that its values are copied to. */
  record FieldMapping(FieldType type, List<FieldType> multiFields, List<String> copyTargets)
      implements MappingNode {}
}
