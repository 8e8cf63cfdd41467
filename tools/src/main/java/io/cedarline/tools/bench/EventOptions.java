package io.cedarline.tools.bench;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of scenario {@code events}, as a picocli mixin. */
final class EventOptions {
  @Option(
      names = "--event",
      paramLabel = "NAME",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "For events: double_rate, wildcards, exports, slow_node, pausing_node, zone_isolated,"
              + " zone_killed, no_majority, full_restart or command. Default: command with"
              + " --fault-command, otherwise all others.")
  private List<Event> events = new ArrayList<>();

  @Option(
      names = "--fault-command",
      paramLabel = "COMMAND",
      description = "For events and peak: a shell command that starts a fault of your own.")
  @Nullable String faultCommand;

  @Option(
      names = "--recovery-command",
      paramLabel = "COMMAND",
      description = "A shell command that ends that fault.")
  @Nullable String recoveryCommand;

  List<Event> getEvents() {
    if (!events.isEmpty()) {
      return events;
    }
    EnumSet<Event> command = EnumSet.of(Event.COMMAND);
    return List.copyOf(faultCommand == null ? EnumSet.complementOf(command) : command);
  }

  void checkOptions(Scenario scenario) {
    if (scenario != Scenario.EVENTS
        && (!events.isEmpty() || (faultCommand != null && scenario != Scenario.PEAK))) {
      throw new IllegalArgumentException(
          "--event and --fault-command need scenario events; peak takes only the latter");
    }
    boolean runsCommands = getEvents().contains(Event.COMMAND);
    if (runsCommands != (faultCommand != null) || runsCommands != (recoveryCommand != null)) {
      throw new IllegalArgumentException(
          "--event command, --fault-command and --recovery-command need each other");
    }
  }
}
