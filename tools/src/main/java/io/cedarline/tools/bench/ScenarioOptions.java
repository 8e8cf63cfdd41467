package io.cedarline.tools.bench;

import static java.util.Objects.requireNonNullElse;

import io.cedarline.launcher.support.DurationConverter;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select and size a scenario, as a picocli mixin. */
final class ScenarioOptions {
  @Parameters(
      paramLabel = "SCENARIO",
      description =
          "slice, storefront, edits, hot, churn, peak, backlog, failover, steady, housekeeping,"
              + " recovery, overload, events, reprice or load.")
  Scenario scenario;

  @Option(names = "--listings", paramLabel = "N", description = "Default: the scenario's.")
  private @Nullable Integer listingCount;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Of the local cluster. Default: the scenario's.")
  private @Nullable Integer nodeCount;

  @Option(names = "--shards", paramLabel = "N", description = "Default: the scenario's.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Of each shard. Default: 3, or one for each node.")
  private @Nullable Integer copyCount;

  @Option(
      names = "--edit-rate",
      paramLabel = "N",
      description =
          "Edits a second in open-loop phases; 0 takes half the saturation rate. Default: the"
              + " scenario's.")
  private @Nullable Double editRate;

  @Option(names = "--search-rate", paramLabel = "N", description = "The same for searches.")
  private @Nullable Double searchRate;

  @Option(
      names = "--bulk-size",
      paramLabel = "N",
      description = "Edits in a request; 1 uses the single-document API. Default: the scenario's.")
  private @Nullable Integer bulkSize;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "Requests in flight in saturation phases. Default: 64 searches, 512 single edits, 32"
              + " bulks, or 4 bulks in reprice and load.")
  @Nullable Integer concurrency;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Of each measured phase.")
  Duration duration;

  @Option(
      names = "--per-kind",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "For slice, storefront and peak: adds a saturated phase this long for each search kind.")
  @Nullable Duration kindDuration;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Of each warm-up phase.")
  Duration warmup;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      defaultValue = "1",
      description = "How often the measured phases run. 0 only loads and checks the index.")
  int roundCount;

  @Option(
      names = "--fraction",
      paramLabel = "F",
      defaultValue = "0.0625",
      description =
          "For peak: the share of the production cluster's nodes, shards, data and traffic.")
  private double fraction;

  @Option(
      names = "--backlog-events",
      paramLabel = "N",
      defaultValue = "18000000",
      description = "For backlog: the events that wait before the sink returns.")
  long backlogEventCount;

  @Option(
      names = "--reshard-to",
      paramLabel = "N",
      description = "Adds a last open-loop phase, during which the index is split to N shards.")
  @Nullable Integer reshardCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Of the local cluster. Default: 3 for events, otherwise none.")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--step-rate",
      description =
          "Finds the sustained search rate in four open-loop phases after saturation. Phases"
              + " without --search-rate then take 60%% of it.")
  boolean stepsRate;

  @Option(
      names = "--latency-allowance",
      paramLabel = "TIME",
      defaultValue = "0ms",
      converter = DurationConverter.class,
      description = "With --step-rate: added to each latency limit, for a slow network.")
  Duration latencyAllowance;

  @Option(
      names = "--compare-caches",
      description =
          "For slice, storefront and peak: first runs the warm-up and the rounds with result caches"
              + " off.")
  boolean comparesCaches;

  @Mixin EventOptions events;

  int getZoneCount() {
    return requireNonNullElse(zoneCount, scenario == Scenario.EVENTS ? 3 : 0);
  }

  boolean needsProxies() {
    return scenario == Scenario.FAILOVER
        || (scenario == Scenario.EVENTS && events.getEvents().contains(Event.ZONE_ISOLATED));
  }

  /** {@code actualNodeCount} is that of an existing cluster, or null for a local one. */
  Sizes getSizes(@Nullable Integer actualNodeCount) {
    if (actualNodeCount != null && (nodeCount != null || zoneCount != null)) {
      throw new IllegalArgumentException(
          "--nodes and --zones apply to the local cluster, and not with --url");
    }
    Sizes defaults = scenario.getDefaultSizes(fraction);
    Sizes sizes =
        new Sizes(
            requireNonNullElse(
                actualNodeCount, requireNonNullElse(nodeCount, defaults.nodeCount())),
            requireNonNullElse(shardCount, defaults.shardCount()),
            requireNonNullElse(copyCount, defaults.maxCopyCount()),
            requireNonNullElse(listingCount, defaults.listingCount()),
            requireNonNullElse(editRate, defaults.editRate()),
            requireNonNullElse(searchRate, defaults.searchRate()),
            requireNonNullElse(bulkSize, defaults.bulkSize()));
    checkOptions(sizes);
    return sizes;
  }

  /** Refuses now what would otherwise fail only after the load. */
  private void checkOptions(Sizes sizes) {
    events.checkOptions(scenario);
    if (zoneCount != null && (zoneCount < sizes.getCopyCount() || zoneCount > sizes.nodeCount())) {
      throw new IllegalArgumentException(
          "--zones is %d, not from --copies (%d) to --nodes (%d)"
              .formatted(zoneCount, sizes.getCopyCount(), sizes.nodeCount()));
    }
    if (stepsRate && !scenario.canSaturateSearches()) {
      throw new IllegalArgumentException(
          "--step-rate does not apply to edits, hot, churn, backlog, failover, reprice and load");
    }
    if (roundCount < 0 || (roundCount == 0 && reshardCount != null)) {
      throw new IllegalArgumentException("--rounds must not be negative, or 0 with --reshard-to");
    }
    boolean hasSearchRounds =
        Set.of(Scenario.SLICE, Scenario.STOREFRONT, Scenario.PEAK).contains(scenario);
    if (comparesCaches && !hasSearchRounds) {
      throw new IllegalArgumentException("--compare-caches needs slice, storefront or peak");
    }
    if (kindDuration != null && (kindDuration.isZero() || !hasSearchRounds)) {
      throw new IllegalArgumentException(
          "--per-kind must be above 0, and needs slice, storefront or peak");
    }
    if (duration.isZero() || (concurrency != null && concurrency < 1)) {
      throw new IllegalArgumentException("--duration and --concurrency must be above 0");
    }
    if (reshardCount != null
        && (reshardCount <= sizes.shardCount()
            || reshardCount % sizes.shardCount() != 0
            || Integer.bitCount(reshardCount / sizes.shardCount()) != 1)) {
      throw new IllegalArgumentException(
          "--reshard-to is %d, not %d shards times 2, 4, 8, ..."
              .formatted(reshardCount, sizes.shardCount()));
    }
    if (injectsFaults() && scenario != Scenario.BACKLOG && sizes.getCopyCount() < 3) {
      throw new IllegalArgumentException(
          "events, failover and recovery need 3 or more nodes and copies, but --nodes is %d and --copies %d"
              .formatted(sizes.nodeCount(), sizes.maxCopyCount()));
    }
    if (scenario != Scenario.EDITS && scenario != Scenario.HOT && sizes.editRate() == 0) {
      throw new IllegalArgumentException(
          "--edit-rate 0 needs the saturation phases of scenario edits or hot");
    }
    if ((scenario == Scenario.BACKLOG || scenario == Scenario.FAILOVER)
        && sizes.searchRate() == 0) {
      throw new IllegalArgumentException(
          "--search-rate 0 needs the saturation phase of slice or peak");
    }
  }

  boolean injectsFaults() {
    return scenario == Scenario.BACKLOG
        || scenario == Scenario.FAILOVER
        || scenario == Scenario.RECOVERY
        || (scenario == Scenario.EVENTS
            && events.getEvents().stream().anyMatch(Event::needsLocalCluster));
  }
}
