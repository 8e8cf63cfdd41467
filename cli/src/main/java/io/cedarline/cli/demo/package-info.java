/** {@code cedarline demo}. */
package io.cedarline.cli.demo;
