package io.cedarline.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.TlsIdentity;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/** Adds TLS to the connections of a server. Thread-safe. */
final class TlsAcceptor {
  private static final byte[] PLAINTEXT_REFUSAL = createPlaintextRefusal();

  private final SslContext context;
  private final Executor handshakeExecutor;

  /** {@code handshakeExecutor} keeps public-key arithmetic off the threads that serve requests. */
  TlsAcceptor(TlsIdentity identity, Executor handshakeExecutor) throws SSLException {
    this.handshakeExecutor = handshakeExecutor;
    context =
        SslContextBuilder.forServer(identity.key(), identity.chain())
            .protocols("TLSv1.3", "TLSv1.2")
            .build();
  }

  private static byte[] createPlaintextRefusal() {
    String reason = "this port expects TLS; use https:// in the URL";
    byte[] body =
        ErrorResponses.createResponse(new CedarlineException(ErrorType.ILLEGAL_ARGUMENT, reason))
            .body();
    return "HTTP/1.1 400 Bad Request\r\ncontent-type: %s\r\ncontent-length: %d\r\nconnection: close\r\n\r\n%s"
        .formatted(RestResponse.JSON_TYPE, body.length, new String(body, UTF_8))
        .getBytes(UTF_8);
  }

  void addHandler(ChannelPipeline pipeline) {
    pipeline.addFirst(
        new OptionalSslHandler(context) {
          @Override
          protected SslHandler newSslHandler(ChannelHandlerContext handlerContext, SslContext tls) {
            return tls.newHandler(handlerContext.alloc(), handshakeExecutor);
          }

          @Override
          protected ChannelHandler newNonSslHandler(ChannelHandlerContext handlerContext) {
            return new PlaintextRefuser();
          }
        });
  }

  /** Answers a client that does not speak TLS, and passes none of its bytes on. */
  private static final class PlaintextRefuser extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
      context.channel().config().setAutoRead(false);
      context
          .writeAndFlush(Unpooled.wrappedBuffer(PLAINTEXT_REFUSAL))
          .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
