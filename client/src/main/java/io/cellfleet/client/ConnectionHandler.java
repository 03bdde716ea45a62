package io.cellfleet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelOutputShutdownException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one HTTP exchange at a time on a connection.
 *
 * <p>Invariant: each exchange completes exactly once, and a failed exchange closes the connection
 * first, so a late response is never matched with another request. Owned by the channel's event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class ConnectionHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
  private record Exchange(Consumer<Outcome> callback, Future<?> timer, boolean keepsAlive) {}

  private final Channel channel;
  private final long creationNanos = System.nanoTime();
  private @Nullable Exchange exchange;

  ConnectionHandler(Channel channel) {
    this.channel = channel;
  }

  void sendRequest(FullHttpRequest request, Duration timeout, Consumer<Outcome> callback) {
    Runnable onTimeout = () -> failExchange(FailureKind.TIMED_OUT, "no response in " + timeout);
    exchange =
        new Exchange(
            callback,
            channel.eventLoop().schedule(onTimeout, timeout.toNanos(), TimeUnit.NANOSECONDS),
            HttpUtil.isKeepAlive(request));
    channel
        .writeAndFlush(request)
        .addListener(write -> {
          // After a reset, the input may still hold a refusal. Reading it ends the exchange.
          if (!write.isSuccess() && !(write.cause() instanceof ChannelOutputShutdownException)) {
            handleException(write.cause());
          }
        });
  }

  void closeIfOlderThan(Duration age) {
    if (System.nanoTime() - creationNanos >= age.toNanos()) {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (response.decoderResult().isFailure()) {
      exceptionCaught(context, response.decoderResult().cause());
      return;
    }
    int status = response.status().code();
    if (exchange == null || status == 101) {
      failExchange(FailureKind.CONNECTION_LOST, "unrequested response with status=" + status);
      return;
    }
    // The final response follows an interim one.
    if (status < 200) {
      return;
    }
    HttpHeaders headers = response.headers();
    boolean isDirect =
        status >= 400
            && channel.localAddress() instanceof InetSocketAddress local
            && Integer.toString(local.getPort()).equals(headers.get("Cell-Client-Port"));
    // After 421, a new connection can lead to another backend of a load balancer.
    if (!exchange.keepsAlive() || !HttpUtil.isKeepAlive(response) || status == 421) {
      channel.close();
    }
    completeExchange(
        new Outcome.Response(
            status,
            Long.parseLong(headers.get("Cell-Version", "-1")),
            Long.parseLong(headers.get("Cell-Generation", "-1")),
            headers.get("Cell-Owner", ""),
            headers.contains("Cell-Handoff", "true", true),
            headers.contains("Idempotent-Replayed", "true", true),
            // A node of 0.3.0 records only rejections, and sends only the second header.
            headers.contains("Cell-Outcome-Recorded", "true", true)
                || (status == 409 && headers.contains("Cell-Rejection-Recorded", "true", true)),
            headers.contains(ResultMembers.NULLS_HEADER, ResultMembers.EXPLICIT_NULLS, true),
            isDirect,
            headers.get("Server-Timing", ""),
            response.content().toString(UTF_8)));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failExchange(FailureKind.CONNECTION_LOST, "the connection closed before the response");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleException(cause);
  }

  private void handleException(Throwable exception) {
    failExchange(FailureKind.CONNECTION_LOST, exception.toString());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && exchange == null) {
      channel.close();
    }
  }

  private void failExchange(FailureKind kind, String detail) {
    channel.close();
    completeExchange(new Failure(kind, detail));
  }

  private void completeExchange(Outcome outcome) {
    Exchange completed = exchange;
    if (completed != null) {
      exchange = null;
      completed.timer().cancel(false);
      completed.callback().accept(outcome);
    }
  }
}
