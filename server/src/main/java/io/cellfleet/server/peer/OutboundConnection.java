package io.cellfleet.server.peer;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.HostResolver;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of a connection to one incarnation. It is used until it fails, and never
 * reconnects or sends a request twice. No request is sent before the target has authenticated.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
final class OutboundConnection extends FramedConnection {
  /** Applies to connecting, name resolution included, and again to each of the two handshakes. */
  private static final long SETUP_TIMEOUT_MILLIS = 1_000;

  private static final long PING_DELAY_MILLIS = 500;

  /** After a partition, a new connection works at once, while TCP would still be backing off. */
  private static final long SILENCE_TIMEOUT_MILLIS = 2_000;

  static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final PeerAddress target;
  private final Runnable closeHandler;
  private final PendingCalls calls;
  private final ResultBudget resultBudget;
  private final ByteString nonce = Handshake.createNonce();

  /** No input followed the last request, whose call may have timed out since. */
  private boolean awaitingInput;

  private boolean closed;

  /** Covers the large response that is being received, if any. */
  private MemoryPool.@Nullable Reservation responseReservation;

  OutboundConnection(
      NodeEventLoop loop, PeerAddress target, ResultBudget resultBudget, Runnable closeHandler) {
    super(loop, loop.openSocket());
    this.target = target;
    this.resultBudget = resultBudget;
    this.closeHandler = closeHandler;
    this.calls = new PendingCalls(loop);
  }

  /** Starts to connect. Any failure is reported in a later task. */
  void open(HostResolver resolver, PeerTls tls) {
    // Closing discards unsent data, so the kernel does not deliver it after a partition heals.
    // An event loop that is stopping has already closed the channel.
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    resolver
        .resolveHost(target.host())
        .whenCompleteAsync(
            (addresses, failure) -> {
              if (failure != null) {
                close("Cannot resolve the host of %s: %s".formatted(target, failure));
              } else if (!closed) {
                connect(new InetSocketAddress(addresses.getFirst(), target.port()), tls);
              }
            },
            loop);
  }

  long getBufferedBytes() {
    return calls.getUnsentBytes() + getQueuedBytes();
  }

  int getCallCount() {
    return calls.getCallCount();
  }

  CompletableFuture<PeerResult> call(
      ByteString request, Duration timeout, @Nullable ByteString overloadResponse) {
    if (authenticated && isIdle()) {
      silenceMillis = 0;
    }
    CompletableFuture<PeerResult> result = calls.addCall(request, timeout, overloadResponse);
    if (authenticated) {
      awaitingInput = true;
      calls.sendRequests(this::sendFrame);
    }
    return result;
  }

  void close(String reason) {
    close(new PeerResult.NotSent(reason), reason);
  }

  private void close(PeerResult unsentResult, String reason) {
    if (!closed) {
      closed = true;
      channel.close();
      releaseResponse();
      // First, so that a call that is retried on completion gets a new connection.
      closeHandler.run();
      calls.failAll(unsentResult, reason);
    }
  }

  @Override
  void checkTimeouts() {
    if (!authenticated) {
      if (silenceMillis >= SETUP_TIMEOUT_MILLIS) {
        String step = channel.isActive() ? "handshake with" : "connection to";
        close("No %s %s within %d ms".formatted(step, target, silenceMillis));
      }
    } else if (silenceMillis >= (isIdle() ? IDLE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS)) {
      close("No input from %s for %d ms".formatted(target, silenceMillis));
    } else if (!isIdle() && silenceMillis >= PING_DELAY_MILLIS) {
      sendFrame(new Frame(Frame.Type.PING));
    }
  }

  /** Skips a response instead of pausing the socket, which would delay every commit behind it. */
  @Override
  boolean admitPayload(Frame.Type type, long callId, int payloadBytes) {
    if (type != Frame.Type.RESPONSE
        || !authenticated
        || !resultBudget.needsReservation(payloadBytes)) {
      return true;
    }
    ByteString overloadResponse = calls.findOverloadResponse(callId);
    if (overloadResponse == null) {
      return calls.isPending(callId);
    }
    responseReservation = resultBudget.tryReserve(payloadBytes);
    if (responseReservation == null) {
      calls.completeCall(callId, new PeerResult.Answered(overloadResponse));
      return false;
    }
    return true;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (authenticated) {
      switch (frame.type()) {
        case RESPONSE -> {
          calls.completeCall(frame.callId(), new PeerResult.Answered(frame.payload()));
          releaseResponse();
        }
        case GONE -> calls.completeCall(frame.callId(), new PeerResult.Gone());
        case PONG -> {}
        default -> throw new CorruptedFrameException("Unexpected frame type=" + frame.type());
      }
    } else {
      switch (frame.type()) {
        case CHALLENGE -> answerChallenge(frame);
        case GONE -> close(new PeerResult.Gone(), "The address serves another incarnation");
        default -> throw new CorruptedFrameException("Expected CHALLENGE, got " + frame.type());
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (authenticated) {
      silenceMillis = 0;
      awaitingInput = false;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      if (completion.isSuccess()) {
        silenceMillis = 0;
        ByteString incarnation = ByteString.copyFromUtf8(target.incarnation());
        sendFrame(new Frame(Frame.Type.HELLO, nonce.concat(incarnation)));
      } else {
        exceptionCaught(context, completion.cause());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("Connection closed by " + target);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FatalErrors.escalateIfFatal(cause);
    close("Connection to %s failed: %s".formatted(target, cause));
  }

  private void releaseResponse() {
    if (responseReservation != null) {
      responseReservation.close();
      responseReservation = null;
    }
  }

  private boolean isIdle() {
    return calls.getCallCount() == 0 && !awaitingInput;
  }

  private void connect(InetSocketAddress address, PeerTls tls) {
    channel
        .connect(address)
        .addListener(outcome -> {
          if (outcome.isSuccess()) {
            silenceMillis = 0;
            installHandlers(tls.createCallerHandler(channel));
          } else if (isRefusal(outcome.cause())) {
            close(new PeerResult.Gone(), "Connection refused");
          } else {
            close("Cannot connect to %s: %s".formatted(target, outcome.cause()));
          }
        });
  }

  /** Only the message tells ECONNREFUSED from the other causes of a {@link ConnectException}. */
  private static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        && String.valueOf(cause.getMessage()).contains("Connection refused");
  }

  private void answerChallenge(Frame challenge) {
    var handshake =
        new Handshake(
            target, PeerTls.getRemoteCertificate(channel), nonce, Handshake.readNonce(challenge));
    handshake.verifyProof(
        Handshake.Role.TARGET, challenge.payload().substring(Handshake.NONCE_BYTES));
    authenticated = true;
    sendFrame(new Frame(Frame.Type.PROOF, handshake.computeProof(Handshake.Role.CALLER)));
    calls.sendRequests(this::sendFrame);
  }
}
