/** The commands that run one server process, and those that act on one node. */
package io.cedarline.cli.node;
