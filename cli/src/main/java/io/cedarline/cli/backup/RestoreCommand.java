package io.cedarline.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.support.ProgressBar;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cedarline restore}. */
@Command(
    name = "restore",
    description = {
      "Verifies a backup, and creates its indices in a cluster of any size.",
      "An index refuses clients until it is complete. Its feed starts empty, its consumers are"
          + " paused, and old cursors are refused. The same command replaces an unfinished restore."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private Transfer transfer;

  @Parameters(paramLabel = "DIRECTORY", description = "The output of [cedarline backup].")
  private Path inputDirectory;

  @Option(
      names = "--index",
      paramLabel = "NAME",
      split = ",",
      description = "The indices to restore. Default: all.")
  private @Nullable List<String> indexNames;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Restores one index under this name, without aliases and consumers.")
  private @Nullable String newName;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description = "Any number of shards. Default: as in the backup.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description = "The value of number_of_replicas. Default: as in the backup.")
  private @Nullable Integer replicaCount;

  @Option(names = "--no-consumers", description = "Creates no consumers.")
  private boolean skipsConsumers;

  @Option(names = "--verify-only", description = "Checks the files, and contacts no cluster.")
  private boolean verifiesOnly;

  @Override
  public Integer call() throws IOException {
    BackupDirectory directory = BackupDirectory.open(inputDirectory);
    Manifest manifest = directory.readManifest();
    SortedMap<Integer, Manifest.Index> indices = selectIndices(manifest);
    for (Map.Entry<Integer, Manifest.Index> entry : indices.entrySet()) {
      verifyIndex(directory, entry.getKey(), entry.getValue());
    }
    command
        .commandLine()
        .getOut()
        .printf("The backup from %s to %s is intact.%n", manifest.startTime(), manifest.endTime());
    if (!verifiesOnly) {
      for (Manifest.Index index : indices.values()) {
        planConsumers(index).checkNames();
      }
      for (Map.Entry<Integer, Manifest.Index> entry : indices.entrySet()) {
        restoreIndex(directory, entry.getKey(), entry.getValue());
      }
    }
    return 0;
  }

  /** Returns the selected indices by their number in the backup. */
  private SortedMap<Integer, Manifest.Index> selectIndices(Manifest manifest) {
    List<String> names = manifest.indices().stream().map(Manifest.Index::name).toList();
    SortedMap<Integer, Manifest.Index> selected = new TreeMap<>();
    for (String name : Objects.requireNonNullElse(indexNames, names)) {
      int number = names.indexOf(name);
      if (number < 0) {
        throw new IllegalArgumentException("the backup has no index [" + name + "], only " + names);
      }
      selected.put(number, manifest.indices().get(number));
    }
    if (newName != null && selected.size() != 1) {
      throw new IllegalArgumentException(
          "[--as] needs one index; select it from " + names + " with [--index]");
    }
    return selected;
  }

  private void verifyIndex(BackupDirectory directory, int number, Manifest.Index index)
      throws IOException {
    try (ProgressBar progress = createProgressBar("verify " + index.name(), index.partCount())) {
      transfer.runParts(
          index.partCount(),
          part -> {
            directory.verifyPart(number, part);
            progress.advance(1);
          });
    }
  }

  private ConsumerRestore planConsumers(Manifest.Index index) {
    return new ConsumerRestore(
        transfer, index.name(), skipsConsumers || newName != null ? List.of() : index.consumers());
  }

  private void restoreIndex(BackupDirectory directory, int number, Manifest.Index index)
      throws IOException {
    String name = Objects.requireNonNullElse(newName, index.name());
    Map<String, Object> request =
        Map.of(
            "definition",
            adaptDefinition(index),
            "next_sequence",
            index.nextSequence(),
            "key_watermark",
            index.keyWatermark());
    JsonNode restore =
        transfer.sendRequest("PUT", "/" + ApiClient.encodeComponent(name) + "/_restore", request);
    String path = "/_restore/" + restore.path("uuid").asText();
    AtomicLong pageCount = new AtomicLong();
    try (ProgressBar progress = createProgressBar("restore " + name, index.pageCount())) {
      BackupDirectory.PageSink sink =
          page -> {
            transfer.sendRequest("POST", path + "/_page", Map.of("page", page));
            pageCount.incrementAndGet();
            progress.advance(1);
          };
      transfer.runParts(index.partCount(), part -> directory.readPart(number, part, sink));
    }
    if (pageCount.get() != index.pageCount()) {
      throw new IOException(
          "the backup is damaged: index [%s] has %d pages, expected %d"
              .formatted(index.name(), pageCount.get(), index.pageCount()));
    }
    ConsumerRestore consumers = planConsumers(index);
    consumers.createConsumers();
    transfer.sendRequest("POST", path + "/_finish", null);
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        Locale.ROOT, "Index [%s] is restored, with %,d documents.%n", name, index.documentCount());
    consumers.printReport(output);
    output.flush();
  }

  private ObjectNode adaptDefinition(Manifest.Index index) {
    ObjectNode definition = index.definition().deepCopy();
    if (newName != null) {
      definition.remove("aliases");
    }
    if (shardCount != null) {
      definition.withObjectProperty("settings").put("index.number_of_shards", shardCount);
    }
    if (replicaCount != null) {
      definition.withObjectProperty("settings").put("index.number_of_replicas", replicaCount);
    }
    return definition;
  }

  private ProgressBar createProgressBar(String label, long total) {
    return new ProgressBar(command.commandLine().getErr(), label, total);
  }
}
