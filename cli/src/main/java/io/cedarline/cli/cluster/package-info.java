/** The commands that start, form and describe a whole cluster. */
package io.cedarline.cli.cluster;
