package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.RequestAge;
import io.cedarline.common.security.Principal;
import io.cedarline.common.security.Role;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. The next request starts only when the
 * socket has taken the previous response, so pipelined requests take effect and are answered in
 * order, and a client that does not read holds one response. The channel's thread owns all state.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);
  private static final ErrorType REQUEST_TIMEOUT = new ErrorType(408, "request_timeout_exception");

  /** The client of a public route. */
  private static final Principal GUEST = new Principal("guest", List.of(Role.MONITOR), List.of());

  /** The estimated heap of a decoded request head. */
  private static final int MESSAGE_BYTES = 512;

  /** A client that has left looks like one that has only ended its input, and still reads. */
  private static final long HALF_CLOSURE_MILLIS = 500;

  /** How long an administrative change waits for an end of input that follows it directly. */
  private static final long CLOSURE_CHECK_MILLIS = 2;

  /** What all connections of a server share. */
  record Services(
      Router router,
      BrowserGuard guard,
      @Nullable Authenticator authenticator,
      ByteBudget budget,
      int maxBodyBytes,
      Executor workers,
      FilterExecutor filters) {}

  /** A request whose body is still arriving. */
  private record Upload(
      RequestHead head, ResponseFormat format, BodyBuffer body, RequestMemory memory) {}

  private final Services services;
  private final Channel channel;
  private final boolean isReserved;
  private final ResponseWriter writer;
  private final TransferMonitor transfers;

  /** Input that arrived while busy. Reading stops meanwhile, so it holds one read at most. */
  private final Queue<HttpObject> backlog = new ArrayDeque<>();

  private long backlogBytes;
  private @Nullable Upload upload;

  /** The route of the request in progress, once it has one, and when it got it. */
  private @Nullable Route route;

  private long routedNanos;

  private boolean authenticated;
  private boolean busy;
  private boolean draining;

  /** Volatile, because a worker reads it while it formats a response. */
  private volatile boolean inputClosed;

  private boolean clientGone;

  /** Completes once the client of the last dispatched request is gone. */
  private CompletableFuture<Void> abandonment = new CompletableFuture<>();

  /** True while the rest of a refused request's body is being dropped. */
  private boolean discarding;

  /** A connection that {@code isReserved} serves one request, and only of the role monitor. */
  HttpConnection(Services services, Channel channel, boolean isReserved) {
    this.isReserved = isReserved;
    this.services = services;
    this.channel = channel;
    transfers =
        new TransferMonitor(channel, services.budget(), this::getHeldBytes, this::dropSlowClient);
    writer = new ResponseWriter(channel, services.budget(), transfers::addTransferredBytes);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!channel.isActive()) {
      ReferenceCountUtil.release(message);
      return;
    }
    backlog.add((HttpObject) message);
    drainBacklog();
    if (!backlog.isEmpty()) {
      countBacklog(
          message instanceof HttpContent content
              ? content.content().readableBytes()
              : MESSAGE_BYTES);
    }
  }

  /** One read can hold thousands of pipelined requests, which are decoded before they can wait. */
  private void countBacklog(int byteCount) {
    backlogBytes += byteCount;
    services.budget().reserveUnconditionally(byteCount);
    if (services.budget().isOverdrawn(0)) {
      channel.close();
    }
  }

  private void releaseBacklogBytes() {
    if (backlogBytes > 0) {
      services.budget().release(backlogBytes);
      backlogBytes = 0;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    transfers.watchTransfer();
  }

  /** Returns the memory that only the client can free, by sending or reading. */
  private long getHeldBytes() {
    return upload != null ? upload.memory().getBodyBytes() : writer.getHeldBytes();
  }

  private void dropSlowClient() {
    if (upload != null) {
      abort(
          new CedarlineException(
              REQUEST_TIMEOUT, "the request body arrives too slowly while memory is scarce"));
    } else {
      channel.close();
    }
  }

  private void drainBacklog() {
    if (draining) {
      return;
    }
    draining = true;
    try {
      while (channel.isActive() && !backlog.isEmpty() && (!busy || discarding)) {
        process(backlog.remove());
      }
    } finally {
      draining = false;
    }
    if (backlog.isEmpty()) {
      releaseBacklogBytes();
    }
    if (inputClosed && !busy) {
      channel.close();
    } else {
      channel.config().setAutoRead(backlog.isEmpty());
    }
  }

  private void process(HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        String reason = "invalid HTTP request: " + message.decoderResult().cause().getMessage();
        abort(new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, reason));
      } else if (message instanceof HttpRequest request) {
        authenticateRequest(request);
      } else if (message instanceof HttpContent content) {
        receiveContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** Authentication precedes routing and the body, so an unknown client can reserve no memory. */
  private void authenticateRequest(HttpRequest request) {
    if (isReserved) {
      HttpUtil.setKeepAlive(request, false);
    }
    try {
      services.guard().check(request.headers());
    } catch (CedarlineException e) {
      refuseRequest(request, ErrorResponses.createResponse(e));
      return;
    }
    Authenticator authenticator = services.authenticator();
    if (authenticator == null) {
      startRequest(request, Authentication.ofConstant(Principal.ANONYMOUS));
      return;
    }
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (header == null && services.router().isPublic(request)) {
      startRequest(request, Authentication.ofConstant(GUEST));
      return;
    }
    busy = true;
    authenticator
        .authenticate(header, ((InetSocketAddress) channel.remoteAddress()).getAddress())
        .whenCompleteAsync(
            (authentication, failure) -> finishAuthentication(request, authentication, failure),
            this::runOnChannelThread);
  }

  private void finishAuthentication(
      HttpRequest request, Authentication authentication, @Nullable Throwable failure) {
    if (!channel.isActive()) {
      return;
    }
    busy = false;
    if (failure == null) {
      authenticated = true;
      startRequest(request, authentication);
    } else {
      refuseRequest(request, ErrorResponses.createResponse(failure));
    }
    drainBacklog();
  }

  /** Keeps clients without credentials from holding the server's connections. */
  void closeIfUnauthenticated() {
    if (!authenticated) {
      channel.close();
    }
  }

  void recordSentBytes(long byteCount) {
    writer.recordSentBytes(byteCount);
  }

  private void refuseRequest(HttpRequest request, RestResponse response) {
    discarding = true;
    if (HttpUtil.is100ContinueExpected(request)) {
      // The client may or may not send the body now, so the next request cannot be located.
      HttpUtil.setKeepAlive(request, false);
    }
    sendResponse(request, response);
  }

  private void startRequest(HttpRequest request, Authentication authentication) {
    ResponseFormat format = ResponseFormat.PLAIN;
    try {
      RequestTarget target = RequestTarget.parse(request.uri());
      format = ResponseFormat.parse(target.parameters(), request.headers());
      RequestHead head = RequestHead.of(request, target, services.router(), authentication);
      route = head.match().route();
      routedNanos = System.nanoTime();
      if (isReserved && route.role() != Role.MONITOR) {
        CedarlineException refusal =
            new CedarlineException(
                ErrorType.REJECTED,
                "this node has reached its limit of connections; retry after a delay");
        head.reportOverload(refusal);
        throw refusal;
      }
      long length = HttpUtil.getContentLength(request, -1L);
      RequestMemory memory = new RequestMemory(services.budget());
      upload =
          new Upload(head, format, new BodyBuffer(memory, services.maxBodyBytes(), length), memory);
    } catch (CedarlineException e) {
      refuseRequest(request, format.createRefusal(e));
      return;
    }
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
    }
  }

  private void receiveContent(HttpContent content) {
    boolean isLast = content instanceof LastHttpContent;
    Upload current = upload;
    if (current == null) {
      discarding = !isLast;
      return;
    }
    transfers.addTransferredBytes(content.content().readableBytes());
    try {
      current.body().append(content.content());
    } catch (CedarlineException e) {
      current.head().reportOverload(e);
      dropUpload();
      discarding = !isLast;
      sendResponse(current.head().message(), current.format().createRefusal(e));
      return;
    }
    if (isLast) {
      upload = null;
      dispatch(current);
    }
  }

  private void dispatch(Upload request) {
    busy = true;
    if (!clientGone) {
      abandonment = new CompletableFuture<>();
    }
    CompletableFuture<Void> requestAbandonment = abandonment;
    if (request.head().gzipped() || request.body().size() > RequestMemory.LARGE_BODY_BYTES) {
      services.workers().execute(() -> runHandler(request, services.workers(), requestAbandonment));
    } else {
      runHandler(request, channel.eventLoop(), requestAbandonment);
    }
  }

  private void runHandler(
      Upload request, Executor executor, CompletableFuture<Void> requestAbandonment) {
    CompletableFuture<RestResponse> result;
    try {
      RequestHead head = request.head();
      services.router().checkCluster(head.match().route());
      if (head.gzipped() && request.body().size() > 0) {
        request.body().inflate();
      }
      byte[] body = request.body().takeContent();
      if (body.length > 0) {
        head.checkBodyAllowed();
      }
      Authenticator authenticator = services.authenticator();
      RestRequest complete =
          new RestRequest(
              head,
              body,
              executor,
              request.memory(),
              requestAbandonment,
              this::checkInputOpen,
              authenticator);
      result =
          authenticator != null && head.authentication().isRevocable()
              ? authenticator.handleRevocable(complete, this::handleUnlessAbandoned)
              : handleUnlessAbandoned(complete);
    } catch (RuntimeException | StackOverflowError e) {
      request.head().reportOverload(e);
      result = CompletableFuture.failedFuture(e);
    }
    result
        .exceptionally(request.format()::createErrorResponse)
        .thenCompose(response -> formatResponse(response, request.format(), request.memory()))
        .exceptionally(ErrorResponses::createResponse)
        .thenAcceptAsync(
            response -> {
              request.memory().release();
              sendResponse(request.head().message(), response);
            },
            this::runOnChannelThread);
  }

  /**
   * A client that closed its connection may have continued on another node, so its change could
   * undo a later one. The request then waited in the network, in the socket or for its
   * authentication.
   */
  private CompletableFuture<RestResponse> handleUnlessAbandoned(RestRequest request) {
    RestHandler handler = request.getRoute().handler();
    if (!request.isAdministrativeChange()) {
      return handler.handle(request);
    }
    long checkNanos = System.nanoTime();
    return checkInputOpen()
        .thenComposeAsync(
            _ ->
                RequestAge.callHandler(
                    () -> Duration.ofNanos(System.nanoTime() - checkNanos),
                    () -> handler.handle(request)),
            request.getExecutor());
  }

  private CompletableFuture<Void> checkInputOpen() {
    EventLoop loop = channel.eventLoop();
    // A task that another task schedules runs only after the loop has polled its sockets again.
    Executor afterNextRead =
        task ->
            loop.execute(() -> loop.schedule(task, CLOSURE_CHECK_MILLIS, TimeUnit.MILLISECONDS));
    return CompletableFuture.runAsync(
        () -> {
          if (inputClosed || !channel.isActive()) {
            throw new CedarlineException(
                ErrorType.ILLEGAL_ARGUMENT,
                "the change was not applied, because the client closed its side of the connection"
                    + " before the response");
          }
        },
        afterNextRead);
  }

  private CompletableFuture<RestResponse> formatResponse(
      RestResponse response, ResponseFormat format, RequestMemory memory) {
    if (format.equals(ResponseFormat.PLAIN)) {
      return response.toFuture();
    }
    boolean isLarge = response.body().length > RequestMemory.LARGE_BODY_BYTES;
    Executor executor = isLarge ? services.workers() : this::runOnChannelThread;
    return response
        .toFuture()
        .thenComposeAsync(
            _ ->
                format.applyCancellable(
                    response,
                    memory.openReadReservation(),
                    services.filters(),
                    () -> inputClosed || !channel.isActive()),
            executor);
  }

  private void runOnChannelThread(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      channel.eventLoop().execute(task);
    }
  }

  private void sendResponse(@Nullable HttpRequest request, RestResponse response) {
    busy = true;
    long elapsedNanos = route == null ? 0 : System.nanoTime() - routedNanos;
    services.router().getResponseObserver().recordResponse(route, response.status(), elapsedNanos);
    route = null;
    writer.write(
        request,
        response,
        () -> {
          busy = false;
          drainBacklog();
        });
    transfers.watchTransfer();
  }

  /** Ends the connection, with {@code error} unless the current request already has a response. */
  private void abort(CedarlineException error) {
    dropUpload();
    if (discarding) {
      channel.close();
    } else {
      sendResponse(null, ErrorResponses.createResponse(error));
    }
  }

  private void dropUpload() {
    if (upload != null) {
      upload.memory().release();
      upload = null;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputClosed = true;
      channel
          .eventLoop()
          .schedule(this::markClientGone, HALF_CLOSURE_MILLIS, TimeUnit.MILLISECONDS);
      drainBacklog();
    } else if (event instanceof IdleStateEvent) {
      if (upload != null) {
        abort(new CedarlineException(REQUEST_TIMEOUT, "the request body stopped arriving"));
      } else if (writer.isStalled()) {
        channel.close();
      }
    }
  }

  private void markClientGone() {
    clientGone = true;
    abandonment.complete(null);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    markClientGone();
    dropUpload();
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    releaseBacklogBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A TLS error is the client's, and its message can quote what the client sent.
    if (!(cause instanceof IOException) && !(cause.getCause() instanceof SSLException)) {
      logger.warn("closing the connection from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }
}
