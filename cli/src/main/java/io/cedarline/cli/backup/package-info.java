/** {@code cedarline backup} and {@code restore}. They alone read and write a backup's files. */
package io.cedarline.cli.backup;
