package io.cedarline.tools.verify;

import io.cedarline.launcher.ClusterSpec;
import io.cedarline.launcher.LinkProxies;
import io.cedarline.launcher.LocalCluster;
import io.cedarline.launcher.ManagedProcess;
import io.cedarline.launcher.ResourceOptions;
import io.cedarline.launcher.TemporaryRuntimeDirectory;
import io.cedarline.launcher.support.ClusterAccessOptions;
import io.cedarline.launcher.support.DurationConverter;
import io.cedarline.launcher.support.Foreground;
import io.cedarline.tools.verify.client.Target;
import io.cedarline.tools.verify.fault.Fault;
import io.cedarline.tools.verify.fault.FaultInjector;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code cedarline verify}. */
@Command(
    name = "verify",
    description = {
      "Checks the promises under load and faults, and exits with 1 on a violation.",
      "It starts a local cluster and injects faults. With --url it uses an existing cluster, whose"
          + " faults come from outside."
    })
public final class VerifyCommand implements Callable<Integer> {
  private static final int MIN_NODE_COUNT = 3;
  private static final List<String> LOCAL_OPTIONS =
      List.of(
          "--nodes",
          "--search-nodes",
          "--base-port",
          "--faults",
          "--fault-interval",
          "--memory",
          "--cores",
          "--jvm-option");

  @Spec private CommandSpec spec;

  @Option(names = "--list-promises", description = "Prints what is and is not checked, and exits.")
  private boolean listsPromises;

  @Mixin private WorkloadOptions workload;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Gets a new directory with the timeline, the evidence and the local cluster.")
  private Path outputDirectory = Path.of("target", "verify");

  @Option(names = "--url", paramLabel = "URL", split = ",", description = "All nodes of a cluster.")
  private @Nullable List<URI> nodeUrls;

  @Option(
      names = "--queue-url",
      paramLabel = "URL",
      description = "With --url: a queue that both the nodes and this process can reach.")
  private @Nullable URI queueUrl;

  @Mixin private ClusterAccessOptions accessOptions;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes of the local cluster.")
  private int nodeCount = MIN_NODE_COUNT;

  @Option(
      names = "--search-nodes",
      paramLabel = "N",
      description =
          "Its further nodes, which have only the role search. --search-replicas then defaults to"
              + " half of them.")
  private int searchNodeCount;

  @Option(names = "--base-port", paramLabel = "P", description = "Its first port.")
  private int basePort = 19_400;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all that apply.")
  private Set<Fault> faults = EnumSet.allOf(Fault.class);

  @Option(
      names = "--fault-interval",
      paramLabel = "TIME",
      defaultValue = "3s",
      converter = DurationConverter.class,
      description = "The mean time from a recovery to the next fault.")
  private Duration faultInterval;

  @Mixin private ResourceOptions resources;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    if (listsPromises) {
      output.print(Report.listPromises());
      output.flush();
      return ExitCode.OK;
    }
    validateOptions();
    if (nodeUrls == null) {
      resolveSearchOptions();
    }
    String index = "verify-" + System.currentTimeMillis();
    Path directory = Files.createDirectories(outputDirectory.resolve(index)).toAbsolutePath();
    output.println("Seed " + workload.seed + "; the record is in " + directory);
    output.flush();
    RunLog log = new RunLog(directory, output);
    boolean hasPassed =
        (nodeUrls != null && queueUrl != null)
            ? verifyExistingCluster(
                new Target(
                    nodeUrls,
                    queueUrl,
                    accessOptions.createAccess(nodeUrls, List.of(queueUrl)),
                    index),
                log)
            : verifyLocalCluster(index, directory.resolve("cluster"), log);
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void validateOptions() {
    workload.validate();
    if ((nodeUrls == null) != (queueUrl == null)) {
      throw new ParameterException(spec.commandLine(), "--url and --queue-url need each other");
    }
    for (String name : LOCAL_OPTIONS) {
      if (nodeUrls != null && spec.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new ParameterException(spec.commandLine(), name + " cannot be used with --url");
      }
    }
    if (nodeCount < MIN_NODE_COUNT) {
      throw new ParameterException(
          spec.commandLine(),
          "--nodes is " + nodeCount + ", but must be at least " + MIN_NODE_COUNT);
    }
  }

  private void resolveSearchOptions() {
    ParseResult arguments = spec.commandLine().getParseResult();
    if (searchNodeCount < workload.searchReplicaCount) {
      throw new ParameterException(
          spec.commandLine(),
          "--search-nodes is %d, but must be at least --search-replicas, which is %d"
              .formatted(searchNodeCount, workload.searchReplicaCount));
    }
    if (!arguments.hasMatchedOption("--search-replicas")) {
      workload.searchReplicaCount = Math.ceilDiv(searchNodeCount, 2);
    }
    if (searchNodeCount == 0
        && faults.removeIf(Fault::needsSearchNodes)
        && arguments.hasMatchedOption("--faults")) {
      throw new ParameterException(
          spec.commandLine(), "--faults names a fault of search nodes, but --search-nodes is 0");
    }
  }

  private boolean verifyExistingCluster(Target target, RunLog log)
      throws IOException, InterruptedException {
    Verification verification =
        new Verification(target, workload, log, spec.commandLine().getErr());
    verification.run(end -> Thread.sleep(Duration.ofNanos(end.nanos() - System.nanoTime())));
    boolean hasPassed = printResult(verification, Map.of(), log);
    if (hasPassed) {
      verification.deleteResources();
    }
    return hasPassed;
  }

  /** The data of the cluster is kept only if the run fails. */
  private boolean verifyLocalCluster(String index, Path directory, RunLog log)
      throws IOException, InterruptedException {
    Path runtimeDirectory = TemporaryRuntimeDirectory.createPath();
    LinkProxies proxies = new LinkProxies();
    LocalCluster cluster =
        new LocalCluster(
            new ClusterSpec(
                nodeCount + searchNodeCount,
                searchNodeCount,
                directory,
                basePort,
                resources.createPlan(nodeCount + searchNodeCount),
                runtimeDirectory,
                resources.getJvmOptions(),
                /* secure= */ false,
                /* allNodesStopped= */ false),
            faults.stream().anyMatch(Fault::isPartition) ? proxies : null);
    Foreground.closeOnExit(cluster);
    boolean hasPassed;
    try (proxies;
        cluster) {
      cluster.start(spec.commandLine().getErr());
      List<URI> urls = cluster.getNodes().stream().map(ManagedProcess::getUrl).toList();
      Target target = new Target(urls, cluster.getQueue().getUrl(), cluster.getAccess(), index);
      Verification verification =
          new Verification(target, workload, log, spec.commandLine().getErr());
      FaultInjector injector =
          new FaultInjector(
              cluster,
              nodeCount,
              proxies,
              runtimeDirectory,
              verification.getHistory(),
              url -> verification.createClient(List.of(url)),
              faults,
              new SplittableRandom(workload.seed),
              log::addEntry);
      verification.run(end -> injector.injectUntil(end, faultInterval));
      injector.checkProcesses();
      hasPassed = printResult(verification, injector.getCounts(), log);
    }
    if (hasPassed) {
      for (ManagedProcess process : cluster.getProcesses()) {
        IOUtils.rm(process.getDataDirectory());
      }
    }
    return hasPassed;
  }

  private boolean printResult(
      Verification verification, Map<Fault, Integer> faultCounts, RunLog log) {
    String result =
        Report.formatResult(verification.getHistory(), faultCounts, verification.getTaskCounts());
    log.appendLine("result.txt", result);
    spec.commandLine().getOut().println(result);
    spec.commandLine().getOut().flush();
    return verification.getHistory().getFindings().getViolationCount() == 0;
  }
}
