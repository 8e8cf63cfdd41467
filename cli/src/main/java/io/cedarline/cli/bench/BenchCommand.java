package io.cedarline.cli.bench;

import com.sun.management.OperatingSystemMXBean;
import io.cedarline.cli.cluster.ResourceOptions;
import io.cedarline.cli.launcher.ManagedProcess;
import io.cedarline.cli.reconciliation.Reconciliation;
import io.cedarline.cli.run.Engine;
import io.cedarline.cli.run.ProcessUsage;
import io.cedarline.cli.run.RunSettings;
import io.cedarline.cli.run.RunSettings.Sink;
import io.cedarline.cli.run.Target;
import io.cedarline.cli.run.TemporaryCluster;
import io.cedarline.cli.run.TemporaryClusterOptions;
import io.cedarline.cli.run.WorkloadRun;
import io.cedarline.cli.support.ClusterAccess;
import io.cedarline.cli.support.ClusterAccessOptions;
import io.cedarline.cli.workload.Profile;
import io.cedarline.cli.workload.Workload;
import io.cedarline.client.http.ApiClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cedarline bench}. */
@Command(
    name = "bench",
    description =
        "Measures a scenario on synthetic listings, and checks that every answer is right.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every request succeeded and every checked answer was right.",
      "1:An answer was wrong, or the run could not finish. No figures are printed.",
      "3:The answers were right, but some requests failed."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(60);

  /** A client must leave a frozen node soon, if no write is to wait for more than a second. */
  private static final Duration FAILOVER_ATTEMPT_TIMEOUT = Duration.ofMillis(400);

  private final String index = "bench-" + Long.toHexString(ThreadLocalRandom.current().nextLong());

  @Spec private CommandSpec command;

  @Mixin private ScenarioOptions options;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "marketplace",
      description = "The listings and searches: marketplace, fulltext, browse or cjk.")
  private Profile profile;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for every run.")
  private @Nullable Long seed;

  @Option(
      names = "--checked-searches",
      paramLabel = "N",
      defaultValue = "500",
      description = "Searches to compare with exhaustive evaluation.")
  private int checkedSearchCount;

  @Option(
      names = "--index-setting",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A setting of the index. Repeatable.")
  private Map<String, String> indexSettings = new LinkedHashMap<>();

  @Option(
      names = "--driver-threads",
      paramLabel = "N",
      description = "Threads that send requests. Default: one for every 8 cores.")
  private int driverThreadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

  @Option(names = "--json", paramLabel = "FILE", description = "Also writes the report as JSON.")
  private @Nullable Path jsonFile;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Nodes of a running Cedarline or OpenSearch cluster, instead of a local one. The run"
              + " creates an index there, and deletes it.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--queue-url",
      paramLabel = "URL",
      description = "With --url for Cedarline: the queue that stands in for the sinks.")
  private @Nullable URI queueUrl;

  @Option(
      names = "--pid",
      paramLabel = "PID",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "With --url: the nodes' processes on this machine, whose CPU time is measured.")
  private List<Long> pids = new ArrayList<>();

  @Mixin private ClusterAccessOptions accessOptions;

  @Mixin private TemporaryClusterOptions clusterOptions;

  @Mixin private ResourceOptions resources;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (checkedSearchCount < 1 || driverThreadCount < 1) {
      throw new IllegalArgumentException(
          "--checked-searches and --driver-threads must be at least 1");
    }
    Report report = urls.isEmpty() ? runOnLocalCluster() : runOnExistingCluster();
    PrintWriter output = command.commandLine().getOut();
    output.print(report.toText());
    output.flush();
    if (jsonFile != null) {
      Files.writeString(jsonFile, report.toJson());
    }
    return report.getExitCode();
  }

  private Report runOnLocalCluster() throws IOException, InterruptedException {
    if (queueUrl != null || !pids.isEmpty()) {
      throw new IllegalArgumentException("--queue-url and --pid need --url");
    }
    Sizes sizes = options.getSizes(null);
    try (TemporaryCluster local =
        clusterOptions.createCluster(
            sizes.nodeCount(),
            resources.createPlan(sizes.nodeCount()),
            resources.getJvmOptions())) {
      local.getCluster().start(getProgressOutput());
      ManagedProcess queue = local.getCluster().getQueue();
      ManagedProcess lastQueue = queue;
      if (options.scenario == Scenario.BACKLOG) {
        lastQueue = local.getSecondQueue();
        lastQueue.start();
        lastQueue.awaitReady();
      }
      List<Sink> sinks = Sink.createAll("", queue.getUrl(), lastQueue.getUrl());
      Report report = runScenario(Target.ofLocalCluster(local.getCluster()), sizes, sinks, local);
      if (report.getExitCode() == 0) {
        local.discardLogs();
      }
      return report;
    }
  }

  private Report runOnExistingCluster() throws IOException, InterruptedException {
    if (options.injectsFaults()) {
      throw new IllegalArgumentException(
          "backlog and failover stop processes, so they do not take --url");
    }
    if (!ProcessUsage.sample(pids).cpuTimeByPid().keySet().containsAll(pids)) {
      throw new IllegalArgumentException("--pid " + pids + " names a process that does not exist");
    }
    ClusterAccess access = accessOptions.createAccess(urls, queueUrl);
    ApiClient client = new ApiClient(urls, access.nodeSettings());
    Engine engine = Engine.detect(client);
    List<Sink> sinks = List.of();
    if (engine == Engine.CEDARLINE) {
      if (queueUrl == null) {
        throw new IllegalArgumentException("--url for a Cedarline cluster needs --queue-url");
      }
      new ApiClient(List.of(queueUrl), access.getQueueSettings())
          .get("/topics/" + index)
          .requireSuccess();
      sinks = Sink.createAll(index + "-", queueUrl, queueUrl);
    } else if (queueUrl != null || options.reshardCount != null) {
      throw new IllegalArgumentException("--queue-url and --reshard-to do not apply to OpenSearch");
    }
    int nodeCount =
        client.get("/_cluster/health").requireSuccess().path("number_of_data_nodes").asInt();
    return runScenario(
        new Target(engine, urls, access, () -> pids, List::of),
        options.getSizes(nodeCount),
        sinks,
        null);
  }

  private Report runScenario(
      Target target, Sizes sizes, List<Sink> sinks, @Nullable TemporaryCluster local)
      throws IOException, InterruptedException {
    RunSettings settings =
        new RunSettings(
            new Workload(
                Objects.requireNonNullElse(seed, Workload.createSeed()),
                sizes.listingCount(),
                profile,
                false),
            index,
            sizes.shardCount(),
            sizes.getCopyCount() - 1,
            indexSettings,
            sinks,
            driverThreadCount,
            options.scenario == Scenario.FAILOVER ? FAILOVER_ATTEMPT_TIMEOUT : ATTEMPT_TIMEOUT,
            checkedSearchCount);
    getProgressOutput().printf("Index [%s], seed %d%n", index, settings.workload().seed());
    try (WorkloadRun run = new WorkloadRun(target, settings, getProgressOutput());
        Closeable _ = local == null ? run::deleteIndex : null) {
      double loadSeconds = run.prepareIndex().toMillis() / 1000.0;
      ScenarioRunner runner = new ScenarioRunner(options, sizes, run, local, getProgressOutput());
      runner.runScenario();
      Reconciliation reconciliation = run.reconcile();
      return new Report(
          describeSetup(target.engine(), sizes, settings),
          new Report.Measured(
              loadSeconds, runner.getResults(), runner.getFigures().getValuesByName()),
          reconciliation);
    }
  }

  private Report.Setup describeSetup(Engine engine, Sizes sizes, RunSettings settings) {
    return new Report.Setup(
        options.scenario.name().toLowerCase(Locale.ROOT),
        engine.name().toLowerCase(Locale.ROOT),
        settings.workload().seed(),
        sizes.listingCount(),
        sizes.shardCount(),
        sizes.listingCount() / sizes.shardCount(),
        sizes.getCopyCount(),
        sizes.nodeCount(),
        sizes.getFanOutNodeCount(),
        settings.sinks().size(),
        indexSettings,
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  private PrintWriter getProgressOutput() {
    return command.commandLine().getErr();
  }
}
