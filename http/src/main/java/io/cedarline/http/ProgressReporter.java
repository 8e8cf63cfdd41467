package io.cedarline.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelProgressivePromise;
import io.netty.channel.ChannelPromise;
import java.util.function.LongConsumer;

/**
 * Reports the number of bytes that the socket has taken. It must be the first handler of its
 * pipeline, because the TLS handler and the HTTP encoder drop progress events.
 */
final class ProgressReporter extends ChannelOutboundHandlerAdapter {
  private final LongConsumer listener;

  ProgressReporter(LongConsumer listener) {
    this.listener = listener;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ChannelProgressivePromise observed = context.newProgressivePromise();
    observed.addListener(
        new ChannelProgressiveFutureListener() {
          private long reportedBytes;

          @Override
          public void operationProgressed(ChannelProgressiveFuture future, long sent, long total) {
            listener.accept(sent - reportedBytes);
            reportedBytes = sent;
          }

          @Override
          public void operationComplete(ChannelProgressiveFuture future) {
            if (future.isSuccess()) {
              promise.trySuccess();
            } else {
              promise.tryFailure(future.cause());
            }
          }
        });
    context.write(message, observed);
  }
}
