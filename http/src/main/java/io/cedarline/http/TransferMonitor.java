package io.cedarline.http;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects a client that holds memory by sending a body or reading a response slowly, while other
 * requests need that memory. The channel's thread owns the state.
 */
final class TransferMonitor {
  private static final long INTERVAL_MILLIS = 1000;

  /** A client is slow if it needs more intervals than this to transfer what it holds. */
  private static final int MAX_INTERVAL_COUNT = 10;

  private final Channel channel;
  private final ByteBudget budget;
  private final LongSupplier heldBytes;
  private final Runnable onSlowClient;
  private long transferredBytes;
  private boolean checkScheduled;

  TransferMonitor(
      Channel channel, ByteBudget budget, LongSupplier heldBytes, Runnable onSlowClient) {
    this.channel = channel;
    this.budget = budget;
    this.heldBytes = heldBytes;
    this.onSlowClient = onSlowClient;
  }

  void addTransferredBytes(long byteCount) {
    transferredBytes += byteCount;
  }

  /** Starts an interval if the connection now waits for its client. */
  void watchTransfer() {
    if (checkScheduled) {
      return;
    }
    long initialBytes = heldBytes.getAsLong();
    if (initialBytes == 0) {
      transferredBytes = 0;
    } else {
      // The bytes of the read or write that has just begun this transfer count for its interval.
      checkScheduled = true;
      channel
          .eventLoop()
          .schedule(() -> checkTransfer(initialBytes), INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkTransfer(long initialBytes) {
    checkScheduled = false;
    long heldThroughout = Math.min(initialBytes, heldBytes.getAsLong());
    if (budget.isScarce() && transferredBytes * MAX_INTERVAL_COUNT < heldThroughout) {
      onSlowClient.run();
    } else {
      transferredBytes = 0;
      watchTransfer();
    }
  }
}
