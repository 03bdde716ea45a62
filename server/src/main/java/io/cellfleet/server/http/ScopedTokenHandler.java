package io.cellfleet.server.http;

import com.google.common.base.Splitter;
import io.cellfleet.server.token.TokenVerifier;
import io.netty.buffer.ByteBufHolder;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each request that has a scoped token by a {@link ScopedRequest}.
 *
 * <p>Invariant: input keeps its order. While a token is being verified, the socket is not read, and
 * the rest of the last read waits here. That input counts toward the connection's memory, because
 * its sender may have no valid token.
 *
 * <p>Not thread-safe. The channel's I/O loop owns each instance.
 */
final class ScopedTokenHandler extends ChannelInboundHandlerAdapter {
  private static final String PARAMETER_PREFIX = "access_token=";

  /**
   * A JSON Web Token has three parts. Most start with "ey", the Base64 encoding of an opening brace
   * and a quotation mark, which also identifies a truncated one.
   */
  private static final Pattern JWT = Pattern.compile("ey.*|[^.]*+\\.[^.]*+\\.[^.]*+");

  /** The objects that represent one message or header field. */
  private static final int OBJECT_BYTES = 256;

  /** A token, and the request's URI without it. */
  private record Credential(String token, String uri) {}

  private final TokenVerifier verifier;
  private final BearerToken apiToken;
  private final Queue<Object> waitingInput = new ArrayDeque<>(0);
  private boolean isVerifying;
  private long waitingBytes;

  ScopedTokenHandler(TokenVerifier verifier, BearerToken apiToken) {
    this.verifier = verifier;
    this.apiToken = apiToken;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isVerifying) {
      waitingInput.add(message);
      setWaitingBytes(context, waitingBytes + estimateBytes(message));
    } else {
      passMessage(context, message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      channelRead(context, event);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    waitingInput.forEach(ReferenceCountUtil::release);
    waitingInput.clear();
    context.fireChannelInactive();
  }

  private void passMessage(ChannelHandlerContext context, Object message) {
    switch (message) {
      case ChannelInputShutdownEvent event -> context.fireUserEventTriggered(event);
      case HttpRequest request when request.decoderResult().isSuccess() ->
          findCredential(request)
              .ifPresentOrElse(
                  credential -> verifyRequest(context, request, credential),
                  () -> context.fireChannelRead(request));
      default -> context.fireChannelRead(message);
    }
  }

  private void setWaitingBytes(ChannelHandlerContext context, long bytes) {
    waitingBytes = bytes;
    context.pipeline().get(HttpConnection.class).setWaitingInputBytes(bytes);
  }

  private static long estimateBytes(Object message) {
    long bytes = OBJECT_BYTES;
    if (message instanceof HttpRequest request) {
      bytes += request.uri().length();
      for (var fields = request.headers().iteratorCharSequence(); fields.hasNext(); ) {
        bytes += OBJECT_BYTES + fields.next().getValue().length();
      }
    }
    return bytes + (message instanceof ByteBufHolder chunk ? chunk.content().readableBytes() : 0);
  }

  private void verifyRequest(
      ChannelHandlerContext context, HttpRequest request, Credential credential) {
    // A channel that is already closed may have no address.
    InetAddress sender =
        context.channel().remoteAddress() instanceof InetSocketAddress remote
            ? remote.getAddress()
            : InetAddress.getLoopbackAddress();
    CompletableFuture<ScopedRequest> verified =
        verifier
            .verifyToken(credential.token(), sender, findForwardedClient(request))
            .thenApply(verification ->
                new ScopedRequest(request, credential.uri(), verification, verifier));
    if (verified.isDone()) {
      context.fireChannelRead(verified.join());
      return;
    }
    isVerifying = true;
    setWaitingBytes(context, waitingBytes + estimateBytes(request));
    context.channel().config().setAutoRead(false);
    var _ =
        verified
            .thenAcceptAsync(scoped -> resumeInput(context, scoped), context.executor())
            .exceptionally(failure -> {
              // The connection logs the failure and closes. Otherwise it would never read again.
              context.fireExceptionCaught(failure);
              return null;
            });
  }

  /** Returns the address that the last proxy has appended. A client can invent the earlier ones. */
  private static @Nullable InetAddress findForwardedClient(HttpRequest request) {
    String addresses = String.join(",", request.headers().getAll("X-Forwarded-For"));
    return NetUtil.createInetAddressFromIpAddressString(
        addresses.substring(addresses.lastIndexOf(',') + 1).strip());
  }

  private void resumeInput(ChannelHandlerContext context, ScopedRequest request) {
    isVerifying = false;
    if (context.channel().isOpen()) {
      context.fireChannelRead(request);
      while (!isVerifying && !waitingInput.isEmpty()) {
        passMessage(context, waitingInput.remove());
      }
      if (!isVerifying) {
        setWaitingBytes(context, 0);
      }
      context.fireChannelReadComplete();
      // Netty's epoll transport closes a channel that starts to read after the end of its input.
      if (!isVerifying && !((DuplexChannel) context.channel()).isInputShutdown()) {
        context.channel().config().setAutoRead(true);
      }
    }
  }

  private Optional<Credential> findCredential(HttpRequest request) {
    if (request.headers().contains(HttpHeaderNames.AUTHORIZATION)) {
      return BearerToken.findValue(request)
          .filter(token -> JWT.matcher(token).matches() && !apiToken.isPresentIn(request))
          .map(token -> new Credential(token, request.uri()));
    }
    return EventStreamRoute.isRequested(request) ? findParameter(request.uri()) : Optional.empty();
  }

  /** An {@code EventSource} cannot set a header. A token has no character that needs encoding. */
  private static Optional<Credential> findParameter(String uri) {
    int queryIndex = uri.indexOf('?') + 1;
    if (queryIndex == 0) {
      return Optional.empty();
    }
    List<String> tokens = new ArrayList<>();
    List<String> otherParameters = new ArrayList<>();
    for (String parameter : Splitter.on('&').split(uri.substring(queryIndex))) {
      if (parameter.startsWith(PARAMETER_PREFIX)) {
        tokens.add(parameter.substring(PARAMETER_PREFIX.length()));
      } else {
        otherParameters.add(parameter);
      }
    }
    return tokens.size() == 1
        ? Optional.of(
            new Credential(
                tokens.getFirst(),
                uri.substring(0, queryIndex) + String.join("&", otherParameters)))
        : Optional.empty();
  }
}
