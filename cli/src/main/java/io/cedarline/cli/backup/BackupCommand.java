package io.cedarline.cli.backup;

import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cedarline backup}. */
@Command(
    name = "backup",
    description = {
      "Copies indices to a directory on this machine, while they stay in use.",
      "The backup has every write that was acknowledged before this command started."
    })
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private Transfer transfer;

  @Parameters(paramLabel = "DIRECTORY", description = "An empty or new directory.")
  private Path outputDirectory;

  @Option(
      names = "--index",
      paramLabel = "PATTERN",
      defaultValue = "*",
      description = "Indices, aliases or patterns, separated by commas.")
  private String indexExpression;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Instant startTime = Instant.now();
    String path =
        "/" + ApiClient.encodeComponent(indexExpression) + "/_settings?allow_no_indices=false";
    List<String> names =
        transfer.sendRequest("GET", path, null).propertyStream().map(Map.Entry::getKey).toList();
    BackupDirectory directory = BackupDirectory.create(outputDirectory);
    List<Manifest.Index> indices = new ArrayList<>();
    for (String name : names) {
      indices.add(
          IndexBackup.writeIndex(
              transfer, name, directory, indices.size(), command.commandLine().getErr()));
    }
    directory.complete(
        new Manifest(
            Manifest.FORMAT_VERSION, startTime.toString(), Instant.now().toString(), indices));
    PrintWriter output = command.commandLine().getOut();
    for (Manifest.Index index : indices) {
      output.printf(
          Locale.ROOT,
          "Index [%s]: %,d documents, %d consumers.%n",
          index.name(),
          index.documentCount(),
          index.consumers().size());
    }
    output.println("The backup in [" + outputDirectory + "] is complete.");
    return 0;
  }
}
