package io.cedarline.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the responses of one connection and tracks their progress, on the channel's thread. */
final class ResponseWriter {
  private static final int RESPONSE_OVERHEAD_BYTES = 256;

  private final Channel channel;
  private final ByteBudget budget;
  private final LongConsumer progressListener;
  private long heldBytes;
  private boolean progressed;

  ResponseWriter(Channel channel, ByteBudget budget, LongConsumer progressListener) {
    this.progressListener = progressListener;
    this.channel = channel;
    this.budget = budget;
  }

  /**
   * Writes {@code response}, then either calls {@code onReusable} or closes the connection.
   *
   * @param request null if it could not be read, which also ends the connection
   */
  void write(@Nullable HttpRequest request, RestResponse response, Runnable onReusable) {
    boolean keepAlive = request != null && HttpUtil.isKeepAlive(request);
    boolean isHead = request != null && request.method().equals(HttpMethod.HEAD);
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            isHead ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body()));
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
    headers.set("x-content-type-options", "nosniff");
    response.headers().forEach(headers::set);
    HttpVersion version = request == null ? HttpVersion.HTTP_1_1 : request.protocolVersion();
    HttpUtil.setKeepAlive(headers, version, keepAlive);

    int byteCount = response.body().length;
    budget.reserveUnconditionally(byteCount);
    heldBytes = (long) byteCount + RESPONSE_OVERHEAD_BYTES;
    progressed = true;
    channel
        .writeAndFlush(message)
        .addListener(
            future -> {
              budget.release(byteCount);
              heldBytes = 0;
              if (future.isSuccess() && keepAlive) {
                onReusable.run();
              } else {
                channel.close();
              }
            });
    if (heldBytes > 0 && budget.isOverdrawn(byteCount)) {
      channel.close();
    }
  }

  void recordSentBytes(long byteCount) {
    progressed = true;
    progressListener.accept(byteCount);
  }

  /** Returns the size of the response that the socket has not taken completely, or 0. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Returns whether a response is waiting and no byte of it was sent since the previous call. */
  boolean isStalled() {
    boolean stalled = heldBytes > 0 && !progressed;
    progressed = false;
    return stalled;
  }
}
