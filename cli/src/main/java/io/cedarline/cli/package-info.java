/**
 * The {@code cedarline} command. To add a subcommand, write a picocli {@code Callable<Integer>} and
 * list it in {@link io.cedarline.cli.Main}. A command reports a failure by throwing: an {@code
 * IOException} or {@code IllegalArgumentException} prints only its message.
 */
package io.cedarline.cli;
