/** What the commands share: the {@code --url} option, an HTTP client and a progress bar. */
package io.cedarline.cli.support;
