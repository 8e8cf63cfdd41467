package io.cedarline.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A connection from this process to its own {@link HttpServer}, which need not listen yet. It uses
 * real sockets, so the JIT compiler sees the types that clients will cause. Thread-safe; the
 * channel's thread owns the state.
 */
public final class SelfClient implements AutoCloseable {
  /** {@code body} is JSON, or empty. */
  public record Request(Method method, String uri, Map<String, String> headers, byte[] body) {}

  private final Channel channel;
  private final Queue<CompletableFuture<Integer>> pendingStatuses = new ArrayDeque<>();

  /** {@code acceptor} adds the server's handlers to the other end of the connection. */
  SelfClient(EventLoopGroup threads, ChannelHandler acceptor) throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      SocketChannel socket = SocketChannel.open(listener.getLocalAddress());
      registerSocket(threads, acceptPeer(listener, socket), acceptor);
      channel = registerSocket(threads, socket, new HttpClientCodec(), new ResponseHandler());
    }
  }

  /** The connection needs no credentials, so no other process may get it. */
  static SocketChannel acceptPeer(ServerSocketChannel listener, SocketChannel peer)
      throws IOException {
    SocketChannel accepted = listener.accept();
    while (!accepted.getRemoteAddress().equals(peer.getLocalAddress())) {
      accepted.close();
      accepted = listener.accept();
    }
    return accepted;
  }

  private static Channel registerSocket(
      EventLoopGroup threads, SocketChannel socket, ChannelHandler... handlers) {
    Channel channel = new NioSocketChannel(socket);
    channel.pipeline().addLast(handlers);
    return threads.register(channel).syncUninterruptibly().channel();
  }

  /** Completes with the status of the response, whose body is discarded. */
  public CompletableFuture<Integer> sendRequest(Request request) {
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method.name()),
            request.uri,
            Unpooled.wrappedBuffer(request.body));
    message
        .headers()
        .set(HttpHeaderNames.HOST, "localhost")
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body.length);
    request.headers.forEach(message.headers()::set);
    CompletableFuture<Integer> status = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(
            () -> {
              pendingStatuses.add(status);
              channel
                  .writeAndFlush(message)
                  .addListener(
                      write -> {
                        if (!write.isSuccess()) {
                          status.completeExceptionally(write.cause());
                        }
                      });
            });
    return status;
  }

  @Override
  public void close() {
    channel.close();
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
    private int status;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        status = response.status().code();
      }
      if (message instanceof LastHttpContent) {
        pendingStatuses.remove().complete(status);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      pendingStatuses.forEach(
          pending -> pending.completeExceptionally(new ClosedChannelException()));
    }
  }
}
