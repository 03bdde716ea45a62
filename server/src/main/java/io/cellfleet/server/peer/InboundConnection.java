package io.cellfleet.server.peer;

import com.google.protobuf.ByteString;
import io.cellfleet.core.Node;
import io.cellfleet.core.cell.routing.ForwardMessages;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.AdmissionQueue;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.OverloadShedder;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.eventloop.TlsChannels;
import io.cellfleet.server.eventloop.UnauthenticatedConnections;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The listening end of a peer connection.
 *
 * <p>Invariant: a request reaches the node only if the caller proved that it knows the secret of
 * the incarnation that is current at that moment.
 *
 * <p>Not thread-safe. The event loop owns each instance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks handle their own failures.
final class InboundConnection extends FramedConnection {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

  /** Longer than the caller's timeouts: closing first would make its requests indeterminate. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 3_000;

  private static final long IDLE_TIMEOUT_MILLIS = OutboundConnection.IDLE_TIMEOUT_MILLIS + 15_000;

  /** A large response, which has left once {@link #getDequeuedBytes} reaches {@code endOffset}. */
  private record QueuedResponse(long endOffset, MemoryPool.Reservation reservation) {}

  private final PauseDetector pauseDetector;
  private final AdmissionQueue admissionQueue;
  private final Node node;
  private final ByteString localCertificate;
  private final ResultBudget resultBudget;

  /** The forwarded requests of all connections that are in {@code admissionQueue}. */
  private final MemoryPool queuedRequests;

  private final Queue<QueuedResponse> queuedResponses = new ArrayDeque<>();
  private @Nullable Handshake handshake;
  private boolean helloRejected;
  private boolean sentSinceTick;

  InboundConnection(
      NodeEventLoop loop,
      Channel channel,
      PauseDetector pauseDetector,
      AdmissionQueue admissionQueue,
      Node node,
      ByteString localCertificate,
      ResultBudget resultBudget,
      MemoryPool queuedRequests) {
    super(loop, channel);
    this.pauseDetector = pauseDetector;
    this.admissionQueue = admissionQueue;
    this.node = node;
    this.localCertificate = localCertificate;
    this.resultBudget = resultBudget;
    this.queuedRequests = queuedRequests;
  }

  @Override
  void checkTimeouts() {
    if (silenceMillis >= (authenticated ? IDLE_TIMEOUT_MILLIS : HANDSHAKE_TIMEOUT_MILLIS)) {
      channel.close();
    } else if (authenticated && silenceMillis == 0 && !sentSinceTick) {
      // Input is arriving, and the caller's PING may be queued behind much more of it.
      sendFrame(new Frame(Frame.Type.PONG));
    }
    sentSinceTick = false;
  }

  @Override
  void handleSendProgress() {
    sentSinceTick = true;
    releaseResponses(getDequeuedBytes());
    channel.config().setAutoRead(getQueuedBytes() < TcpPeerTransport.SEND_BUFFER_BYTES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (helloRejected) {
      channel.close();
    } else if (handshake == null) {
      requireType(frame, Frame.Type.HELLO);
      answerHello(frame);
    } else if (!authenticated) {
      requireType(frame, Frame.Type.PROOF);
      handshake.verifyProof(Handshake.Role.CALLER, frame.payload());
      authenticated = true;
      UnauthenticatedConnections.markAuthenticated(channel);
    } else if (frame.type() == Frame.Type.PING) {
      sendFrame(new Frame(Frame.Type.PONG));
    } else {
      requireType(frame, Frame.Type.REQUEST);
      var request = new InboundRequest(frame, handshake.target().incarnation());
      OptionalInt tenantHash = ForwardMessages.findTenantHash(frame.payload());
      if (tenantHash.isEmpty()) {
        request.start(OverloadShedder.NO_PERMIT);
      } else if (request.tryReserve()) {
        admissionQueue.submitRequest(AdmissionQueue.Source.PEER, tenantHash.getAsInt(), request);
      } else {
        request.refuse();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (authenticated) {
      silenceMillis = 0;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseResponses(Long.MAX_VALUE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  private void closeAfterFailure(Throwable cause) {
    FatalErrors.escalateIfFatal(cause);

    LOG.atLevel(authenticated && !TlsChannels.isTransportFailure(cause) ? Level.ERROR : Level.DEBUG)
        .setCause(TlsChannels.redactInput(cause))
        .log("Closing the peer connection from {}", channel.remoteAddress());
    channel.close();
  }

  private void answerHello(Frame hello) {
    ByteString callerNonce = Handshake.readNonce(hello);
    String incarnation = hello.payload().substring(Handshake.NONCE_BYTES).toStringUtf8();
    PeerAddress current = node.getPeerAddress().orElse(null);
    if (current == null) {
      // Not GONE: the caller may have read a new lease before this node learned that it is stored.
      channel.close();
    } else if (current.incarnation().equals(incarnation)) {
      handshake = new Handshake(current, localCertificate, callerNonce, Handshake.createNonce());
      ByteString proof = handshake.computeProof(Handshake.Role.TARGET);
      sendFrame(new Frame(Frame.Type.CHALLENGE, handshake.targetNonce().concat(proof)));
    } else {
      sendFrame(new Frame(Frame.Type.GONE));
      helloRejected = true;
    }
  }

  private void deliverRequest(Frame request, String authenticatedIncarnation, long waitedNanos) {
    long callId = request.callId();
    PeerAddress current = node.getPeerAddress().orElse(null);
    if (current == null || !current.incarnation().equals(authenticatedIncarnation)) {
      sendFrame(new Frame(Frame.Type.GONE, callId, ByteString.EMPTY));
      return;
    }
    node.handlePeerRequest(request.payload(), waitedNanos)
        .whenComplete((response, failure) -> {
          if (failure != null) {
            closeAfterFailure(failure);
          } else if (channel.isOpen()) {
            sendResponse(callId, response);
          }
        });
  }

  private void sendResponse(long callId, ByteString response) {
    sendFrame(new Frame(Frame.Type.RESPONSE, callId, response));
    if (resultBudget.needsReservation(response.size())) {
      queuedResponses.add(
          new QueuedResponse(
              getDequeuedBytes() + getQueuedBytes(), resultBudget.forceReserve(response.size())));
    }
  }

  private void releaseResponses(long offset) {
    while (!queuedResponses.isEmpty() && queuedResponses.element().endOffset() <= offset) {
      queuedResponses.remove().reservation().close();
    }
  }

  private final class InboundRequest implements AdmissionQueue.Request {
    private final Frame frame;
    private final String incarnation;
    private final long receivedNanos = System.nanoTime();
    private final MemoryPool.Reservation reservation = queuedRequests.openReservation();

    InboundRequest(Frame frame, String incarnation) {
      this.frame = frame;
      this.incarnation = incarnation;
    }

    /** A request must leave its own size available, so large ones do not exclude small ones. */
    boolean tryReserve() {
      long bytes = Math.min(frame.payload().size(), queuedRequests.getCapacityBytes() / 2);
      return reservation.growOrClose(bytes, /* minAvailableBytes= */ bytes);
    }

    @Override
    public void start(OverloadShedder.Permit permit) {
      reservation.close();
      pauseDetector.dispatchUnlessPaused(
          channel, () -> deliverRequest(frame, incarnation, System.nanoTime() - receivedNanos));
    }

    @Override
    public void refuse() {
      reservation.close();
      if (channel.isOpen()) {
        sendResponse(frame.callId(), ForwardMessages.OVERLOAD_RESPONSE);
      }
    }
  }

  private static void requireType(Frame frame, Frame.Type expected) {
    if (frame.type() != expected) {
      throw new CorruptedFrameException(
          "Frame has type=%s, expected %s".formatted(frame.type(), expected));
    }
  }
}
