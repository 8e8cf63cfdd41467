package io.cedarline.client;

/** Whether a write waits until searches see it. */
public enum Refresh {
  NONE("false"),
  /** Waits for the next scheduled refresh of the written shards. */
  WAIT_FOR("wait_for"),
  /** Refreshes the written shards now. */
  IMMEDIATE("true");

  private final String parameter;

  Refresh(String parameter) {
    this.parameter = parameter;
  }

  String getParameter() {
    return parameter;
  }
}
