package io.cedarline.server.operations;

import io.cedarline.common.runtime.FeatureLevel;

/** Converts between a stored task id and OpenSearch's form, {@code NODE:NUMBER}. */
public final class TaskIds {
  /** A task belongs to no node, so every task reports this one. */
  static final String NODE = "cedarline";

  static final String PREFIX = NODE + ":";

  private TaskIds() {}

  /** Below level 4, a client may send the id to a node that does not accept the prefix. */
  public static String addPrefix(String taskId, int featureLevel) {
    return featureLevel >= FeatureLevel.FOURTH ? PREFIX + taskId : taskId;
  }

  /** Returns the stored id for {@code text}, which may lack the prefix. */
  public static String removePrefix(String text) {
    return text.startsWith(PREFIX) ? text.substring(PREFIX.length()) : text;
  }
}
