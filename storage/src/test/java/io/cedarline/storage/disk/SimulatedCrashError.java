package io.cedarline.storage.disk;

/** The process stopped at a disk operation. No production code catches it. */
public final class SimulatedCrashError extends Error {
  SimulatedCrashError() {
    super("the simulated process has crashed");
  }
}
