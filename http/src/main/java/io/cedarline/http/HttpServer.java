package io.cedarline.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the routes of a {@link Router} over HTTP/1.1. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final long RESERVED_CONNECTION_MILLIS = 10_000;

  private final HttpServerConfig config;
  private final EventLoopGroup ioThreads;

  /** A busy I/O thread would accept only 16 connections in each round of its requests. */
  private final EventLoopGroup acceptThread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http-accept", true), NioIoHandler.newFactory());

  /** Its queue is bounded by the connection limit: a connection has one request in progress. */
  private final ExecutorService workers;

  private final HttpConnection.Services services;
  private final Semaphore connectionPermits;

  /** Keeps health and metrics reachable while clients hold all {@link #connectionPermits}. */
  private final Semaphore reservedConnectionPermits;

  private final @Nullable TlsAcceptor tls;
  private volatile InetSocketAddress address;

  /** Starts listening. With security, it accepts only the API keys in {@code config}. */
  public HttpServer(HttpServerConfig config, Router router) throws IOException {
    this(config, router, CredentialVerifier.EMPTY);
    listen();
  }

  /**
   * The caller calls {@link #listen}. With security, it also accepts the credentials of {@code
   * verifier}.
   */
  public HttpServer(HttpServerConfig config, Router router, CredentialVerifier verifier)
      throws IOException {
    this.config = config;
    address = config.address();
    connectionPermits = new Semaphore(config.maxConnectionCount());
    reservedConnectionPermits = new Semaphore(config.maxConnectionCount() / 4);
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            config.threadCount(),
            new DefaultThreadFactory("http", true),
            NioIoHandler.newFactory());
    workers =
        Executors.newFixedThreadPool(
            config.threadCount(), new DefaultThreadFactory("http-worker", true));
    ServerSecurity security = config.security();
    tls = security == null ? null : new TlsAcceptor(security.tls(), workers);
    ByteBudget budget = new ByteBudget(config.maxInFlightBytes());
    services =
        new HttpConnection.Services(
            router,
            createBrowserGuard(config),
            security == null ? null : new Authenticator(security.principalsByKeyDigest(), verifier),
            budget,
            (int)
                Math.min(
                    config.maxBodyBytes(), budget.getLimitBytes(ByteBudget.Priority.LARGE_BODY)),
            workers,
            new FilterExecutor(config.threadCount()));
  }

  /** Starts to accept clients, at the address of the configuration. */
  public void listen() throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptThread, ioThreads)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(createAcceptor(services, tls))
            .bind(config.address())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + config.address() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    address = (InetSocketAddress) binding.channel().localAddress();
  }

  /** Opens a connection to {@code router}, without TLS or authentication. It blocks briefly. */
  public SelfClient connectSelf(Router router) throws IOException {
    return new SelfClient(
        ioThreads,
        createAcceptor(
            new HttpConnection.Services(
                router,
                services.guard(),
                null,
                services.budget(),
                services.maxBodyBytes(),
                workers,
                services.filters()),
            null));
  }

  private ChannelHandler createAcceptor(
      HttpConnection.Services services, @Nullable TlsAcceptor tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        acceptConnection(channel, services, tls);
      }
    };
  }

  /** With TLS, a rebound DNS name matches no certificate, and the page has no credentials. */
  private static BrowserGuard createBrowserGuard(HttpServerConfig config) {
    return new BrowserGuard(
        config.getScheme(),
        config.security() == null && config.address().getAddress().isLoopbackAddress());
  }

  private void acceptConnection(
      Channel channel, HttpConnection.Services services, @Nullable TlsAcceptor tls) {
    boolean isReserved = !acquirePermit(connectionPermits, channel);
    if (isReserved && !acquirePermit(reservedConnectionPermits, channel)) {
      channel.close();
      return;
    }
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_LINE_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    long stallMillis = config.stallTimeout().toMillis();
    HttpConnection connection = new HttpConnection(services, channel, isReserved);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, stallMillis, TimeUnit.MILLISECONDS),
            new HttpRequestDecoder(decoderConfig),
            new HttpResponseEncoder(),
            connection);
    if (tls != null) {
      tls.addHandler(channel.pipeline());
      scheduleWhileOpen(channel, connection::closeIfUnauthenticated, stallMillis);
    }
    channel.pipeline().addFirst(new ProgressReporter(connection::recordSentBytes));
    if (isReserved) {
      scheduleWhileOpen(channel, channel::close, RESERVED_CONNECTION_MILLIS);
    }
  }

  /** Returns whether {@code channel} got one of {@code permits}, which it holds until it closes. */
  private static boolean acquirePermit(Semaphore permits, Channel channel) {
    boolean acquired = permits.tryAcquire();
    if (acquired) {
      channel.closeFuture().addListener(_ -> permits.release());
    }
    return acquired;
  }

  private static void scheduleWhileOpen(Channel channel, Runnable task, long delayMillis) {
    Future<?> timer = channel.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Returns the bytes that request bodies and unsent responses hold now. */
  public long getInFlightBytes() {
    return services.budget().getUsedBytes();
  }

  /** Closes all connections, without waiting for requests in progress. */
  @Override
  public void close() {
    acceptThread.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    ioThreads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.shutdown();
  }
}
