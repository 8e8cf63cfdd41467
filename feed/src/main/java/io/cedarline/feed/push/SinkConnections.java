package io.cedarline.feed.push;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Persistent HTTP/1.1 connections to sinks, one for each request in flight. The JDK's client costs
 * several times the CPU per request; see journal/feed-speed.md. {@code loop} owns all state.
 */
final class SinkConnections {
  static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int IDLE_TIMEOUT_SECONDS = 20;
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  record Response(int status, byte[] body) {}

  private record Origin(boolean usesTls, String host, int port) {
    static Origin of(URI uri) {
      boolean usesTls = uri.getScheme().equals("https");
      int defaultPort = usesTls ? HTTPS_PORT : HTTP_PORT;
      return new Origin(usesTls, uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort());
    }
  }

  private final EventLoop loop;
  private final SSLContext tls;
  private final List<Connection> idleConnections = new ArrayList<>();

  SinkConnections(EventLoop loop, SSLContext tls) {
    this.loop = loop;
    this.tls = tls;
  }

  /**
   * Any thread. {@code timeout} covers the whole exchange. The content of {@code request} must be
   * an unpooled heap buffer, because a request that is never written is not released.
   */
  CompletableFuture<Response> sendRequest(URI uri, FullHttpRequest request, Duration timeout) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    loop.execute(
        () -> {
          Future<?> timer =
              loop.schedule(
                  () -> response.completeExceptionally(new TimeoutException()),
                  timeout.toNanos(),
                  TimeUnit.NANOSECONDS);
          response.whenComplete((_, _) -> timer.cancel(false));
          acquireConnection(Origin.of(uri))
              .whenComplete(
                  (connection, failure) -> {
                    if (failure == null) {
                      connection.startExchange(request, response);
                    } else {
                      response.completeExceptionally(failure);
                    }
                  });
        });
    return response;
  }

  private CompletableFuture<Connection> acquireConnection(Origin origin) {
    for (int i = idleConnections.size() - 1; i >= 0; i--) {
      if (idleConnections.get(i).origin.equals(origin)) {
        return CompletableFuture.completedFuture(idleConnections.remove(i));
      }
    }
    // A slow name lookup must not delay the other sinks.
    return CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(origin.host, origin.port), Thread::startVirtualThread)
        .thenComposeAsync(address -> connect(origin, address), loop);
  }

  private CompletableFuture<Connection> connect(Origin origin, InetSocketAddress address) {
    if (address.isUnresolved()) {
      return CompletableFuture.failedFuture(new ConnectException("cannot resolve " + origin.host));
    }
    CompletableFuture<Connection> connected = new CompletableFuture<>();
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(origin, channel);
                  }
                })
            .connect(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            connected.complete(attempt.channel().pipeline().get(Connection.class));
          } else {
            connected.completeExceptionally(attempt.cause());
          }
        });
    return connected;
  }

  private void addHandlers(Origin origin, Channel channel) {
    if (origin.usesTls) {
      SSLEngine engine = tls.createSSLEngine(origin.host, origin.port);
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_RESPONSE_BYTES),
            new Connection(origin, channel));
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Origin origin;
    private final Channel channel;
    private @Nullable CompletableFuture<Response> pendingResponse;

    Connection(Origin origin, Channel channel) {
      this.origin = origin;
      this.channel = channel;
    }

    void startExchange(FullHttpRequest request, CompletableFuture<Response> response) {
      pendingResponse = response;
      response.whenComplete(
          (_, failure) -> {
            if (failure != null) {
              channel.close();
            }
          });
      channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      CompletableFuture<Response> response = pendingResponse;
      if (response == null || message.decoderResult().isFailure()) {
        fail(new IOException("the response is not valid HTTP"));
        return;
      }
      if (message.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
        return;
      }
      pendingResponse = null;
      // A sink may refuse a request before it has read all of it.
      if (message.status().codeClass() == HttpStatusClass.SUCCESS
          && HttpUtil.isKeepAlive(message)) {
        idleConnections.add(this);
      } else {
        channel.close();
      }
      response.complete(
          new Response(message.status().code(), ByteBufUtil.getBytes(message.content())));
    }

    private void fail(Throwable cause) {
      idleConnections.remove(this);
      if (pendingResponse != null) {
        pendingResponse.completeExceptionally(cause);
      }
      channel.close();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent && idleConnections.remove(this)) {
        channel.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new IOException("the sink closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }
  }
}
