package io.cedarline.cli.node;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code cedarline node remove}. */
@Command(
    name = "remove",
    description = "Removes a stopped node that holds no replicas from the cluster.")
final class NodeRemoveCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private NodeTarget target;

  @Override
  public Integer call() throws IOException {
    target.connection.createClient().send("DELETE", target.getPath(), null).requireSuccess();
    command.commandLine().getOut().println("Removed node [" + target.name + "].");
    return 0;
  }
}
