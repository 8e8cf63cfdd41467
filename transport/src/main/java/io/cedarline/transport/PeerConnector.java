package io.cedarline.transport;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.transport.Lane;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the channels to one peer, and selects their address. It starts with the configured address,
 * and tries the published ones in turn while the peer is not found, including one that only another
 * node knows. Thread-safe.
 */
final class PeerConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final long LOOKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TransportConfig config;
  private final ProtocolVersions versions;
  private final Supplier<PeerAdmission> admission;
  private final NodeId peer;
  private final HostAndPort configuredAddress;
  private final AtomicReference<HostAndPort> selectedAddress;
  private final AddressFinder addressFinder;
  private final AtomicLong nextLookupNanos = new AtomicLong(System.nanoTime());
  private final Set<HostAndPort> failedAddresses = ConcurrentHashMap.newKeySet();
  private volatile @Nullable HostAndPort reportedAddress;
  private volatile boolean hasConnected;

  PeerConnector(
      TransportConfig config,
      ProtocolVersions versions,
      Supplier<PeerAdmission> admission,
      AddressFinder addressFinder,
      NodeId peer,
      HostAndPort configuredAddress) {
    this.config = config;
    this.versions = versions;
    this.admission = admission;
    this.addressFinder = addressFinder;
    this.peer = peer;
    this.configuredAddress = configuredAddress;
    selectedAddress = new AtomicReference<>(configuredAddress);
  }

  NodeId getPeer() {
    return peer;
  }

  HostAndPort getConfiguredAddress() {
    return configuredAddress;
  }

  PeerAdmission getAdmission() {
    return admission.get();
  }

  HostAndPort getSelectedAddress() {
    return Objects.requireNonNull(selectedAddress.get());
  }

  List<HostAndPort> listAddresses() {
    return Stream.of(
            Stream.of(configuredAddress),
            getAdmission().listPublishedAddresses(peer).stream(),
            Stream.ofNullable(reportedAddress))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  /** See {@code Transport.isConnecting}. */
  boolean isConnecting() {
    return !hasConnected && !failedAddresses.containsAll(listAddresses());
  }

  void recordHandshake() {
    hasConnected = true;
  }

  /** Selects the next address, unless another lane has already left {@code failedAddress}. */
  void skipAddress(HostAndPort failedAddress) {
    failedAddresses.add(failedAddress);
    List<HostAndPort> addresses = listAddresses();
    HostAndPort next = addresses.get((addresses.indexOf(failedAddress) + 1) % addresses.size());
    selectedAddress.updateAndGet(selected -> selected.equals(failedAddress) ? next : selected);
    lookUpAddress();
  }

  private void lookUpAddress() {
    long now = System.nanoTime();
    long dueNanos = nextLookupNanos.get();
    if (now - dueNanos >= 0
        && nextLookupNanos.compareAndSet(dueNanos, now + LOOKUP_INTERVAL_NANOS)) {
      addressFinder
          .findAddresses(peer, ThreadLocalRandom.current().nextInt())
          .thenAccept(
              found ->
                  found.stream()
                      .filter(address -> !listAddresses().contains(address))
                      .findFirst()
                      .ifPresent(address -> reportedAddress = address));
    }
  }

  /** Connects to {@code address}; {@code handler} gets the frames, on {@code loop}. */
  ChannelFuture openChannel(InetSocketAddress address, EventLoop loop, ChannelHandler handler) {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.WRITE_BUFFER_WATER_MARK, OutboundConnection.WATER_MARK)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                addHandlers(channel, handler);
              }
            })
        .connect(address);
  }

  /** Appends the handlers for a connection to the peer, also inside a tunnel. */
  void addHandlers(Channel channel, ChannelHandler handler) {
    if (config.tls() != null) {
      config.tls().secureOutbound(channel);
    }
    channel.pipeline().addLast(new FrameDecoder(), handler);
  }

  /** Asks the peer at {@code address} for a byte stream to {@code destination}, which it may be. */
  ChannelFuture openTunnelHop(
      InetSocketAddress address, EventLoop loop, Lane lane, NodeId destination) {
    TunnelHandshake handshake = new TunnelHandshake(this::isAuthenticated);
    return handshake.sendRequest(
        openChannel(address, loop, handshake),
        new TunnelRequest(destination, createHello(lane, null, /* isProbe= */ false)));
  }

  private Hello createHello(Lane lane, @Nullable PeerIdentity identity, boolean isProbe) {
    return new Hello(
        versions.getAccepted(),
        config.clusterName(),
        config.localNode(),
        peer,
        lane,
        identity,
        isProbe);
  }

  void sendHello(Channel channel, Lane lane, boolean isProbe) {
    Hello hello = createHello(lane, getAdmission().getLocalIdentity(), isProbe);
    channel.writeAndFlush(Frame.encode(Frame.Kind.HELLO, 0, hello::write));
  }

  /** Returns whether the certificate of {@code channel}, if TLS is on, is that of the peer. */
  boolean isAuthenticated(Channel channel) {
    return config.findPeerMismatch(channel, peer) == null;
  }
}
