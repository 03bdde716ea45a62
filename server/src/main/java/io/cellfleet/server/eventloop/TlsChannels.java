package io.cellfleet.server.eventloop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import javax.net.ssl.SSLException;

/**
 * Adds TLS to a connection.
 *
 * <p>Invariant: {@link Channel#close} still closes the socket before it returns. {@link SslHandler}
 * alone keeps it open, and goes on reading, until its {@code close_notify} alert is sent, which
 * would let a request pass the {@link PauseDetector}. Every message states its length, so
 * truncation is detected without the alert.
 */
public final class TlsChannels {
  private TlsChannels() {}

  /** Returns {@code cause} for a log. Netty quotes input that is not TLS, bearer token included. */
  public static Throwable redactInput(Throwable cause) {
    return cause.getCause() instanceof NotSslRecordException
        ? new SSLException("The input is not a TLS record")
        : cause;
  }

  /**
   * Returns whether {@code cause} comes from the socket or from TLS, whose exceptions Netty wraps.
   */
  public static boolean isTransportFailure(Throwable cause) {
    return cause instanceof IOException || cause.getCause() instanceof SSLException;
  }

  /** Makes {@code tls} the first handler of {@code channel}. Must be called on the event loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller of close() holds the promise.
  public static void installHandler(Channel channel, SslHandler tls) {
    // Each protocol's periodic sweep bounds the handshake, without a timer per connection.
    tls.setHandshakeTimeoutMillis(0);
    var closeBypass =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void close(ChannelHandlerContext context, ChannelPromise promise) {
            context.pipeline().firstContext().close(promise);
          }
        };
    channel.pipeline().addFirst(tls, closeBypass);
  }
}
