package io.cedarline.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code cedarline node trust-disk}. */
@Command(
    name = "trust-disk",
    description = {
      "Declares that a rebooted node's disk lost nothing, so that its replicas stop waiting for an"
          + " absent peer.",
      "If the disk was in fact restored from an older state, acknowledged writes can be lost."
    })
final class NodeTrustDiskCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private NodeTarget target;

  @Override
  public Integer call() throws IOException {
    JsonNode response =
        target
            .connection
            .createClient()
            .send("POST", target.getPath() + "/_trust_disk", null)
            .requireSuccess();
    command
        .commandLine()
        .getOut()
        .printf(
            "Node [%s] had %d suspect replicas, and now has none.%n",
            target.name, response.path("trusted").size());
    return 0;
  }
}
