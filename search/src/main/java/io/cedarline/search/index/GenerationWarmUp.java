package io.cedarline.search.index;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import org.apache.lucene.util.IORunnable;

/**
 * The remaining loads of a generation, and the reader that keeps their segments open. The owner of
 * the index owns it.
 */
record GenerationWarmUp(SearchReader reader, Iterator<IORunnable> loads) {
  private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();

  /** Runs some loads, and returns whether any remain. */
  boolean runStep() throws IOException {
    long startNanos = System.nanoTime();
    while (loads.hasNext() && System.nanoTime() - startNanos < STEP_NANOS) {
      loads.next().run();
    }
    return loads.hasNext();
  }
}
