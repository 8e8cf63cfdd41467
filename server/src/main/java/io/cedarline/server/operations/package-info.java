/**
 * The endpoints for operators: bootstrap, aliases, and the tasks that reshard, roll over and
 * repair.
 */
package io.cedarline.server.operations;
