/** Serves the web console, whose files the build copies from {@code console/src/main}. */
package io.cedarline.server.console;
