package io.cedarline.cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The CPU time that some processes of this machine had used at one moment. */
public record ProcessUsage(Map<Long, Duration> cpuTimeByPid) {

  /** Leaves out a process that does not exist. */
  public static ProcessUsage sample(List<Long> pids) {
    Map<Long, Duration> cpuTimes = new HashMap<>();
    for (long pid : pids) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(time -> cpuTimes.put(pid, time));
    }
    return new ProcessUsage(cpuTimes);
  }

  /** Returns null if there are no processes, or if one has ended or started in between. */
  @Nullable Double computeCpuSecondsSince(ProcessUsage earlier) {
    if (cpuTimeByPid.isEmpty() || !cpuTimeByPid.keySet().equals(earlier.cpuTimeByPid.keySet())) {
      return null;
    }
    return (sumCpuNanos() - earlier.sumCpuNanos()) / 1e9;
  }

  private long sumCpuNanos() {
    return cpuTimeByPid.values().stream().mapToLong(Duration::toNanos).sum();
  }

  /** Returns the resident memory now, without mapped files. It is null except on Linux. */
  public @Nullable Long readResidentBytes() throws IOException {
    return sumStatusField("RssAnon:");
  }

  /** Returns the resident memory with mapped files, which the kernel may evict. */
  public @Nullable Long readResidentBytesWithFiles() throws IOException {
    return sumStatusField("VmRSS:");
  }

  private @Nullable Long sumStatusField(String field) throws IOException {
    long totalBytes = 0;
    for (long pid : cpuTimeByPid.keySet()) {
      Path statusFile = Path.of("/proc", Long.toString(pid), "status");
      for (String line :
          Files.exists(statusFile) ? Files.readAllLines(statusFile) : List.<String>of()) {
        if (line.startsWith(field)) {
          totalBytes += Long.parseLong(line.replaceAll("\\D", "")) << 10;
        }
      }
    }
    return totalBytes == 0 ? null : totalBytes;
  }
}
