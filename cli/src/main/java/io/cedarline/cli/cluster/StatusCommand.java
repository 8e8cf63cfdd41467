package io.cedarline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.launcher.support.ConnectionOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cedarline status}. */
@Command(
    name = "status",
    description = "Shows health, nodes, indices and feed consumers. Exits with 1 if health is red.")
public final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--shards", description = "Also lists every replica.")
  private boolean listsShards;

  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient();
    PrintWriter output = command.commandLine().getOut();
    JsonNode health = client.get("/_cluster/health").requireSuccess();
    String status = health.path("status").asText();
    output.printf(
        "Cluster %s is %s. Replicas: %s active, %s initializing, %s unassigned.%n",
        health.path("cluster_name").asText(),
        status,
        health.path("active_shards"),
        health.path("initializing_shards"),
        health.path("unassigned_shards"));
    health.path("problems").forEach(problem -> output.println("  " + problem.asText()));

    JsonTables.printTable(
        output,
        readTable(client, "nodes"),
        "name http_address state cluster_manager shards leaders");
    JsonTables.printTable(output, readTable(client, "indices"), "index health pri rep docs.count");
    if (listsShards) {
      JsonTables.printTable(
          output, readTable(client, "shards"), "index shard range prirep state docs node");
    }
    JsonNode consumers = client.get("/_feed?local=true").requireSuccess().path("consumers");
    for (JsonNode consumer : consumers) {
      if (consumer.path("lag_estimated").asBoolean()) {
        ((ObjectNode) consumer).put("lag_events", "~" + consumer.path("lag_events").asText());
      }
    }
    JsonTables.printTable(
        output, consumers, "name index state lag_events lag_millis retained_bytes last_error");
    return status.equals("red") ? 1 : 0;
  }

  private static JsonNode readTable(ApiClient client, String name) throws IOException {
    return client.get("/_cat/" + name + "?format=json").requireSuccess();
  }
}
