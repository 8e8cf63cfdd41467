package io.cedarline.client.http;

/** Which node a request tries first. */
public enum NodeSelection {
  /** The same node until it fails, so that a request sees the metadata of earlier ones. */
  STICKY,
  /** Each node in turn, except those that have recently failed to respond. */
  ROUND_ROBIN
}
