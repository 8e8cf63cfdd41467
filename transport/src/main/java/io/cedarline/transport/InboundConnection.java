package io.cedarline.transport;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.transport.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a connection that a peer opened. The channel's thread owns the state. */
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger logger = LoggerFactory.getLogger(InboundConnection.class);

  private final TransportConfig config;
  private final ProtocolVersions versions;
  private final PeerAdmission admission;
  private final BiConsumer<NodeId, HostAndPort> addressListener;
  private final HandlerRegistry handlers;
  private final RefusalLog refusalLog;
  private final Function<Lane, EventLoopGroup> threadsByLane;
  private final BiConsumer<Channel, TunnelRequest> tunnelHandler;
  private final InboundActivity activity;
  private final Channel channel;
  private final FrameBuffer responses;
  private @Nullable NodeId sender;
  private @Nullable PeerIdentity senderIdentity;
  private boolean handshakePending;
  private int negotiatedVersion;
  private Lane senderLane = Lane.CONTROL;
  private boolean keepAliveScheduled;
  private boolean batchesResponses;

  /** The batch of the requests of the current read. */
  private @Nullable ResponseBatch batch;

  InboundConnection(
      TransportConfig config,
      ProtocolVersions versions,
      PeerAdmission admission,
      BiConsumer<NodeId, HostAndPort> addressListener,
      HandlerRegistry handlers,
      RefusalLog refusalLog,
      Function<Lane, EventLoopGroup> threadsByLane,
      BiConsumer<Channel, TunnelRequest> tunnelHandler,
      InboundActivity activity,
      Channel channel) {
    this.activity = activity;
    this.config = config;
    this.versions = versions;
    this.admission = admission;
    this.addressListener = addressListener;
    this.handlers = handlers;
    this.refusalLog = refusalLog;
    this.threadsByLane = threadsByLane;
    this.tunnelHandler = tunnelHandler;
    this.channel = channel;
    responses = new FrameBuffer(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    Frame.Kind kind = frame.kind();
    if (!handshakePending && kind == Frame.Kind.HELLO) {
      handshakePending = true;
      handleHello(frame.body());
    } else if (!handshakePending && sender == null && kind == Frame.Kind.TUNNEL) {
      handshakePending = true;
      TunnelRequest request = TunnelRequest.read(frame.body());
      if (negotiateVersion(request.hello()).isPresent()) {
        moveToLaneThread(request.hello().lane(), () -> tunnelHandler.accept(channel, request));
      }
    } else if (!handshakePending
        && sender != null
        && (kind == Frame.Kind.MESSAGE || kind == Frame.Kind.REQUEST)) {
      handleCall(sender, frame);
    } else {
      throw new CorruptDataException("unexpected frame of kind " + kind);
    }
  }

  private void handleHello(BinaryReader input) {
    Hello hello;
    try {
      hello = Hello.read(input);
    } catch (CorruptDataException e) {
      refuse(String.valueOf(e.getMessage()));
      return;
    }
    OptionalInt version = negotiateVersion(hello);
    if (version.isEmpty()) {
      return;
    }
    if (hello.isProbe()) {
      writeAcceptance(version.getAsInt()).addListener(ChannelFutureListener.CLOSE);
    } else {
      admitSender(hello, version.getAsInt());
    }
  }

  /** Returns the common protocol version, or empty after it has refused {@code hello}. */
  private OptionalInt negotiateVersion(Hello hello) {
    String mismatch = config.findPeerMismatch(channel, hello.sender());
    if (mismatch != null) {
      refuse(mismatch);
      return OptionalInt.empty();
    }
    if (!hello.clusterName().equals(config.clusterName())
        || !hello.target().equals(config.localNode())) {
      refuse(
          "the address belongs to node [%s] of cluster [%s]"
              .formatted(config.localNode(), config.clusterName()));
      return OptionalInt.empty();
    }
    OptionalInt version = versions.getAccepted().findCommonVersion(hello.versions());
    if (version.isEmpty()) {
      String reason = versions.describeMismatch(hello);
      refusalLog.logRefusal("refused a connection: " + reason);
      refuse(reason);
    }
    return version;
  }

  private void admitSender(Hello hello, int version) {
    admission
        .admitPeer(hello.sender(), hello.identity())
        .thenAcceptAsync(
            refusal -> {
              if (refusal.isPresent()) {
                refusalLog.logRefusal("refused a connection: " + refusal.get().reason());
                writeRefusal(refusal.get());
              } else {
                moveToLaneThread(hello.lane(), () -> accept(hello, version));
              }
            },
            channel.eventLoop());
  }

  private void moveToLaneThread(Lane lane, Runnable continuation) {
    if (!channel.isActive()) {
      return;
    }
    EventLoopGroup threads = threadsByLane.apply(lane);
    if (threads.equals(channel.eventLoop().parent())) {
      // Registering again with the same selector would make it spin; see journal/transport.md.
      continuation.run();
    } else {
      // The peer is silent until it gets the answer, so the channel can safely change threads.
      channel
          .deregister()
          .addListener(_ -> threads.register(channel).addListener(_ -> continuation.run()));
    }
  }

  private void accept(Hello hello, int version) {
    handshakePending = false;
    sender = hello.sender();
    senderIdentity = hello.identity();
    if (senderIdentity != null) {
      addressListener.accept(sender, senderIdentity.run().address());
    }
    negotiatedVersion = version;
    senderLane = hello.lane();
    batchesResponses = hello.lane() == Lane.SEARCH;
    writeAcceptance(version);
  }

  private ChannelFuture writeAcceptance(int version) {
    Acceptance acceptance = new Acceptance(version, admission.getLocalIdentity());
    return channel.writeAndFlush(Frame.encode(Frame.Kind.ACCEPT, 0, acceptance::write));
  }

  private void refuse(String reason) {
    writeRefusal(new Refusal(reason, Refusal.Kind.MISMATCH));
  }

  private void writeRefusal(Refusal refusal) {
    channel
        .writeAndFlush(Frame.encode(Frame.Kind.REFUSE, 0, refusal::write))
        .addListener(ChannelFutureListener.CLOSE);
  }

  /**
   * Returns whether it closed the connection, because the feature level has passed its version or
   * the sender is no longer admitted.
   */
  private boolean closeIfObsolete() {
    if (versions.isAccepted(negotiatedVersion)
        && sender != null
        && admission.isAdmitted(sender, senderIdentity)) {
      return false;
    }
    channel.close();
    return true;
  }

  private void handleCall(NodeId caller, Frame frame) {
    if (closeIfObsolete()) {
      return;
    }
    String rpcName = frame.body().readString();
    boolean expectsResponse = frame.kind() == Frame.Kind.REQUEST;
    long requestId = frame.requestId();
    CompletableFuture<Consumer<BinaryWriter>> result;
    try {
      result = callHandler(handlers.getRegistration(rpcName), caller, frame.body());
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    if (!expectsResponse) {
      result.exceptionally(failure -> HandlerRegistry.translateFailure(rpcName, failure)::write);
      return;
    }
    // Encoding on the channel's thread keeps it off the thread that completed the request.
    result.whenCompleteAsync(
        (encoder, failure) -> writeResponse(requestId, rpcName, encoder, failure),
        chooseResponseExecutor());
  }

  private void writeResponse(
      long requestId, String rpcName, Consumer<BinaryWriter> encoder, @Nullable Throwable failure) {
    if (closeIfObsolete()) {
      return;
    }
    if (failure != null) {
      writeFailure(requestId, rpcName, failure);
      return;
    }
    try {
      responses.addFrame(Frame.Kind.RESPONSE, requestId, encoder);
    } catch (RuntimeException | Error e) {
      writeFailure(requestId, rpcName, e);
    }
  }

  private Executor chooseResponseExecutor() {
    if (!batchesResponses) {
      return channel.eventLoop();
    }
    if (batch == null) {
      batch = new ResponseBatch(channel.eventLoop());
    }
    batch.addRequest();
    return batch;
  }

  private static <R> CompletableFuture<Consumer<BinaryWriter>> callHandler(
      HandlerRegistry.Registration<?, R> registration, NodeId caller, BinaryReader input) {
    return registration
        .decodeAndHandle(caller, input)
        .thenApply(value -> out -> registration.rpc().responseCodec().encoder().accept(value, out));
  }

  private void writeFailure(long requestId, String rpcName, Throwable failure) {
    CedarlineException error = HandlerRegistry.translateFailure(rpcName, failure);
    responses.addFrame(Frame.Kind.FAILURE, requestId, error::write);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (batch != null) {
      batch.seal();
      batch = null;
    }
    if (sender != null && !keepAliveScheduled) {
      keepAliveScheduled = true;
      activity.recordRead(sender, senderLane);
      long delayNanos = config.keepAliveInterval().toNanos();
      channel.eventLoop().schedule(this::sendKeepAlive, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void sendKeepAlive() {
    keepAliveScheduled = false;
    channel.writeAndFlush(Frame.encodeEmpty(Frame.Kind.KEEP_ALIVE));
  }

  /** Takes no more requests from a peer that does not read its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The connecting side reports a TLS error, once rather than at each attempt.
    if (!(cause instanceof IOException) && !(cause.getCause() instanceof SSLException)) {
      logger.warn("closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    channel.close();
  }
}
